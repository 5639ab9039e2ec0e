# restored-catalog-passes-without-its-runs

## How it showed

After the catalog went back in time, the nodes were ready although they had set runs aside. A batch's summary lacked its failed run, `digest --fail-on-new` exited with 0, and other logs got 201 under a lost run's name.

## Cause

What the manifests knew beyond the catalog was only counted.

## Fix

Before it serves in a new session, a node holds its manifests against the catalog, and notes what is lacking in `MissingRuns`. With a bucket, a catalog that is [behind](copied-catalog-empties-bucket.md) refuses all batches and new runs until a coordinator has done that.
Then those runs and their batches, other logs under their names, and the lists of runs, batches and issues get 503 with the cure. An entry counts only while the catalog lacks it, and a rebuild gives up those that it could not restore.
A manifest so old that its deletion would be forgotten is not noted, so an old disk holds up no sound cluster.

Before it serves, a node also puts back the suites' versions and the rejections of which it has a copy. A run whose holders are all down [is not known to be missing](loss-is-unknown-until-a-disk-shows-it.md).

## Test

`MissingRunsTest`, and `RecoveryTest.runsThatARestoredCatalogLacksAreSetAsideAndThenAdopted`. That case and `aRestoredCatalogGivesNoVerdictOfReplacedLogsOrOfAnEditedSuite`
were seen to fail without `MissingRuns.requireCurrent`, and the second also when no suite is put back.

## Cost

The znode `/missing`, and one read of it for each new run and each look at a run, a batch or a list. A node reads its manifests in each new session; with a bucket, all are read once after a restore. Not measured.

## Review

These broke, and are mended. Each has a case in `MissingRunsTest` or `RecoveryTest`.

- A lost run's record was 404, and the lists of runs and batches left it out. A lost check was 404, and a name that had gone to other logs still gave the verdict of the old ones.
- An upload was checked against the text before a suite's lost edit, and passed for good. A batch that had only a rejection came back without it.
- Once `/missing` was full, the names of further lost runs went to other logs. Now all runs and uploads get 503 then.
- A bucket's survey that was begun as a rebuild ended never ended, so a sound cluster stayed at 503. The coordinators now look for one every 15 s.
- [A deletion by version 1.0](upgrade-misses-deleted-runs.md) passed for a loss.

These recipes of operations.md were carried out on three real nodes, on disks and on a bucket, while two clients uploaded and read: an empty machine under a lost one's name, all nodes killed, most ZooKeeper folders lost,
all restored, all lost, a backup and its rebuild, a disk of another history, and `--replace-keeper`. No acknowledged run was lost or got 404. Those for damaged, unreadable and full disks, and for a cluster of one, [came later](../recipes.md).
