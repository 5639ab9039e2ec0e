# The upgrade to 3.0

## The problem

3.0 keeps its catalog as [one log](one-history.md). Users have catalogs of 1.0, 2.0 and 2.1, and of `0a21eca` between the first two: a tree in ZooKeeper, and beside it
manifests and notes that may know more. Much of 2.1 was for merging those, and for running beside older nodes. The upgrade has to open all of it, and bring none of that along.

## What was chosen

**Refuse, and don't merge.** `Soundness` holds each manifest, note and shared record against the tree, and names the first thing that the tree lacks. The cure is the old version's
own rebuild. So the check has two duties: to notice every loss, and to pass once that rebuild has run. The tests carry out the cure for each version that has one.

**The upgrade is the keeper's founding.** The leader of a cluster without blocks asks `Migration` for its first rows. That gives an election, a disk for the rows and a retry for nothing.

**The tree stays whole until block 1.** So there is no progress to record and nothing to resume: after any crash the next leader begins again. The only state is in the tree's `/id`:
open, locked or sealed. Before the seal a refusal unlocks the tree; after it the checks are skipped, since the manifests have been moved away.

| to keep old programs out | result |
| --- | --- |
| raise the fences, delete `/barrier` and `/clock` (on paper) | a paused node's `create /suites/x` needs none of them |
| ACLs on every znode | chosen. The embedded servers had `skipACL`, for the sake of reconfiguration, which now signs in as superuser |
| ACLs alone | an old program brings its own server, which skips them. So `/id` is also a word that is no JSON, on which it fails |
| share `/cutcheck/members` with old nodes (on paper) | they would give the new node jobs and copies, and a stray one would later be a member. 3.0 has `/cutcheck-log` |
| name another owner in the bucket's `catalog` | 2.0 and 2.1 would advise a rebuild, which takes the bucket over. An object that fails its checksum stops that too |
| spoil only that object | `0a21eca`'s rebuild writes over it unread. It does read `shared-records` first, so that is spoilt too |

On a disk, `manifests` becomes a file where the later three need a folder. 1.0 takes the folder `catalog-before-3.0` for another catalog's mark, and can't delete it.

**Whose check is it?** No old version stored which batch had asked for a shared run's check; 2.1 inferred it at each read. The import takes the batch's bindings, and the batch that the run
had last joined when the check was made. A batch without bindings, from before 2.0, also gets the other suites of its runs. A check that is left out shows as unchecked, which never passes.

## Fixtures, or old commits in CI

| | needs history | before each test | shows |
| --- | --- | --- | --- |
| build and drive the old commit | yes | 25 s to build and 60 to 95 s to drive, on two cores | a new state each time |
| committed folders | no | 0.1 s | the same state; 0.8 MB for all seven |

The fixtures won, and `upgrade/record.py` makes them. It ends with `kill -9` during a search and, for 2.1, during the deletion of a batch. Then it starts the same old version on a copy, and saves
what up to 576 reads answer. So the old version itself says what finishing that work means. Only the tests that need a running old program build one.
The price is fixed ports, since the ZooKeeper servers' addresses are part of the data.

`upgrade/differences.py` lists each answer that is meant to differ, with the reason.

## What it costs

50,000 runs of 2.1 with one check each, on disks; three nodes with one core and 384 MiB of heap each; one run, at a load of 60.

| step | s |
| --- | --- |
| start, and the first check | 34 |
| lock, and the second check | 52 |
| import, and the snapshot | 35 |
| copy of the tree, marks, block 1, and the nodes' catching up | 42 |
| fingerprints and deleting the tree, while it serves | 79 |

Nearly all of it is single requests to ZooKeeper, 64 at a time. Reading by `multi` was not tried. The module has about 2,500 lines.

## What failed, and wrong guesses

- A review on real clusters found four faults that the fixtures lacked, and each now has a test. 2.0 had stored suites that today's parser refuses, which blocked the upgrade for good.
  1.0 allowed `safety@v1` beside `safety`, and one replaced the other's verdicts. An old mute took an escalation in the last batch for its rate. A check that no batch had bound was dropped from a batch.
  Left: a mute does not know its time, so its rate can still include an escalation in an earlier batch.
- The first fixtures never showed the issues of one suite before the kill, so none was stored, and its ids depended on who sorted them.
- `FreePorts` gave another test a port of a fixture, twice. It now stays below them.
- I expected an old rebuild to be refused in an upgraded bucket. `0a21eca` answers 200 with a list of problems, changes nothing there, and stays not ready.
- A node of `0a21eca` that has a bucket and no ZooKeeper server leaves only `lock` and `tmp`, which `DataFolder` can't tell from a user's files. 2.1 refused those too. The docs say to empty `tmp`.

## Tried beyond the fixtures

On real processes, on disks, with the reads compared before and after. Three faults came up, and are mended:

- A suite of 2.0 with a syntax error in an unused definition blocked the upgrade for good, since the import parsed it as a new one.
- 1.0's `safety@v1` took the place of its `safety`, and so turned a failed verdict into a pass.
- An old mute took in the rate of a night that was escalating, which then passed.

Two remnants are open. If a later batch has the muted failure too, the night that was escalating still passes when it is gated again.
And a suite of 1.0 called `api@v2`, beside `api`, reads only under a draft's name, while `safety@v1` now answers with the verdicts of `safety`.

These lost nothing: five nodes through all four versions in turn, with names of 128 characters, `kill -9` amid uploads and deletions, and one node upgraded late; 4,000 runs on one node with jobs open;
six kills during one upgrade; `cluster up` with one node, and with three and `--secure`; `--retention 50s`; 2.1's `submit`, `digest`, `list` and Python client.
Seven catalogs that each lacked one call were refused, with the store unchanged.

## A report that is lost before it is read

Its witnesses are then in no row. If this engine can't find one again either, the verdict used to come back `failed`, so that no `held` lacked a witness. But that changed a final verdict, and the report disagreed with its batch.
It then kept its status with no witness, which broke the other promise, and any client that reads `witness.cut`.

Only silence keeps both. The attempt now fails, so the job is set aside like any that keeps failing, and the report is 503 with the reason. The statuses stand in the catalog.
The price is that the report's other verdicts can't be read either, and that any which were still open stay so. A new version of the suite checks the run afresh.
The upgrade had also recorded no witnesses of ad-hoc queries at all, and now does.
