# A disk from before a rebuild overruled the live catalog

## How it showed

After a rebuild, one node came back with its earlier disk. At the next election it won, and the others took its catalog, or mixed it into theirs.

## Cause

Disks were compared by zxid alone. Zxids start again after a rebuild, and are used twice after a restore.

## Fix

One design, for this bug and its three relatives.

- **Marks** (`History`, `HistoryWriter`). Each leader first commits a random number to the znode `/cutcheck-history`, and then that write's zxid, which shows
  that it was committed. Whoever is past a committed write holds it, so a disk that is past another's mark and lacks it is of another history.
  One id for a cluster would not do: restored folders have the same id as the branch that was given up.
  The marks are in the tree and not in `seal`, so ZooKeeper agrees on them, they are atomic with the data, and old servers copy them without knowing.
  An upgraded cluster gets its first from its first new leader.
- **Whose history it is** (`Survey`): that of a working quorum; or else of a majority of the disks, unless only another was in use just now (it runs,
  or has its restart marker); or else the only one in use. Otherwise all wait for the operator. To `RecoveryCheck` a foreign disk is a blank one.
- A foreign disk gives way only to a majority. It is moved to `keeper.foreign`, `keeper.foreign-2` and so on, which nothing deletes.
- After every election a server asks the winner for its marks, and refuses one of another history. A running server without a quorum surveys the others each second.
- Disks with no marks: one that is ahead of a working quorum is foreign, and so is one whose ensemble can't be this one. Any other gets a whole snapshot.
- A disk gets a new id whenever it starts without its restart marker, so that a marker can't vouch for another branch's disk.

- A foreign server that was cut off takes up to a second to stop, and its votes carry its list of servers. An election takes such a list over only if a disk of the cluster's history has it (`ForeignVoteTest`).
  That costs a survey, of up to 3 s if a server is frozen, when a server has missed a change of the list.

What is left, and why it loses nothing:

- A server of an earlier version checks nothing, and can't be checked while it runs. A cluster that an earlier version had already split is [found by its digests](split-catalog-outlives-upgrade.md).
- Writes that were given up *within* the epoch that was restored look like an uncommitted tail. The leader's snapshot replaces them, and they are not set aside.
  None of them mixes into the catalog (`ForeignDiskTest.aDiskThatWentFurtherInTheEpochThatWasRestoredKeepsNoneOfIt`). Each call among them that was acknowledged is in the store too, so it is [missed](restored-catalog-is-read-until-rebuilt.md) and rebuilt like any that the restore has lost.
- If most disks are foreign, of one history, and the other server has lost its restart marker too, only the time of day tells that from one old disk beside two sound ones.
  So a mark has its leader's time, and the majority waits for the operator if another history was elected later (`EnsembleSurveyTest`). With clocks that were set back they still win, and the other disk is kept.
  To the nodes that is a restore, or the return of a former catalog: they refuse what it lacks, and a rebuild gives it back (`LostCallsTest`, `RetentionAfterLossTest.aRunOfAYoungerCatalogGetsItsWholeRetentionWhenAnOlderOneReturns`).

## Test

`ForeignDiskTest.disksFromBeforeARebuildGiveWayToAMajorityAndNeverDisplaceALiveDisk`, `anotherClustersFolderIsSetAside` and `aDiskFromBeforeTheFirstMarkIsNotBuiltUpon`, with real servers. `EnsembleSurveyTest` has the table of decisions.

## Cost

Two writes of up to 25 KB, and one call to the winner from each server, for each election (not measured). A winner whose status port doesn't answer is refused.
With two histories and no majority the cluster is down until the operator chooses. A disk that has missed 500 elections is set aside.
Formats: one znode, and two more keys in a server's status, which 1.0 and 54240ace ignore. `seal` and the restart marker are unchanged.

## Review

- **Found and mended: a sound disk could be called foreign.** A leader gave a zxid to the mark that a dead leader had left. But that mark may be committed
  only now, after a sound disk that lacks it has entered an epoch in between. That disk was set aside, or the cluster waited. Now a leader confirms only its own mark.
  Found by reading. `ForeignDiskTest.aMarkThatALaterLeaderCommitsProvesNothingAgainstASoundDisk` edits the epochs to get there, and failed before.
- Real nodes under uploads went through about 80 epochs with three servers, and about 75 with five of which some ran 54240ace: leaders killed, also within 100 ms of
  their election, all killed, leaders paused, restart markers lost. No disk was set aside, nothing waited for the operator, and no acknowledged run was missing.
- These recipes of docs/operations.md were carried out under uploads, and each acknowledged run had its verdict afterwards: an empty machine under a lost one's name,
  most servers gone, every `keeper` folder lost, two old disks against a live one, one, two and three damaged disks, a folder unreadable for five minutes,
  `--replace-keeper` and the old machine's return, from three servers to five, a reboot of all three and of all five, and two more nodes for a cluster of one.
- Two old disks against a live one that has rebooted: [tried later](old-keeper-disk-overthrows-catalog.md#review). Not tried: a full disk, TLS, and servers of 1.0.
