# restored-catalog-passes-without-its-runs

## How it showed

After the catalog went back in time, the nodes were ready although they had set runs aside. A batch's summary lacked its failed run, `digest --fail-on-new` exited with 0, and other logs got 201 under a lost run's name.

## Cause

What the manifests knew beyond the catalog was only counted.

## Fix

Before it serves in a new session, a node holds its manifests against the catalog, and notes what is lacking in `MissingRuns`. With a bucket, a catalog that is [behind](copied-catalog-empties-bucket.md) refuses all batches and new runs until a coordinator has done that.
Then those runs and their batches, other logs under their names, and the lists of runs, batches and issues get 503 with the cure. An entry counts only while the catalog lacks it, and a rebuild gives up those that it could not restore.
A manifest so old that its deletion would be forgotten is not noted, so an old disk holds up no sound cluster.

Before it serves, a node also puts back the suites' versions and the rejections of which it has a copy. A run whose holders are all down, or still starting, is not known to be missing.

## Test

`MissingRunsTest`, and `RecoveryTest.runsThatARestoredCatalogLacksAreSetAsideAndThenAdopted`.

## Cost

The znode `/missing`, and one read of it for each new run and each look at a run, a batch or a list. A node reads its manifests in each new session; with a bucket, all are read once after a restore. Not measured.
