# A run that two nights share made tonight's failure old

## How it showed

A suite gained a question, and a run that the night before also had failed it. `--fail-on-new` passed.

## Cause

A check belongs to its run, and any batch of that run counted as a night of tonight's version.

## Fix

A batch binds the exact name of each version that it is asked, as it did bare names. An earlier night counts by the versions that it has bound.
For runs that those leave out, `CheckTiming` compares the transactions in which the run got the check and joined its batches, which older nodes leave too. A check
that came with a later batch does not count for the earlier one.

A rebuild [from older manifests](rebuild-changes-an-unbound-batchs-version.md) loses that order. If a batch then has no binding and only shared runs, it counts as no night, so its failures may be new once more.

## Test

`BatchGateTest.aRunThatTwoNightsShareDoesNotMakeTonightsFailureOld` and the two tests after it; `BatchSuitesTest` for older nodes and a rebuild.

## Cost

One more znode, `/bindings/BATCH,SUITE@LABEL`, for each version that a batch is asked by its exact name. 54240ace copies, expires and removes it like any binding.
The first count of a night also reads its runs' records: for 5,000 runs the first `GET …/issues` took 1.4 s, and 0.4 s before, with all other changes of that time.

## Review

A rebuild made such a failure old after all. Monday was asked a suite of only some of its runs, and another run got it on Tuesday: by an upload, by a check of the batch, or by one of the run.
`digest --fail-on-new` exited 1 before the catalog was lost, and 0 after the rebuild. Now the earlier batch is told before the check is added (`/bindings/BATCH,SUITE+part`), and then none of the
checks counts for it that may be a later batch's. The same goes for a version that it has not bound. `RecoveryTest.aRebuildMakesNoFailureOfASharedRunOlderOrNewer` failed first, in all three ways.

So after a rebuild, such a night's shared runs may fail as new once more. An upload with a suite reads one more znode, and a check of a batch its runs' records; that was not timed. An older node keeps
the entry, but writes none.
