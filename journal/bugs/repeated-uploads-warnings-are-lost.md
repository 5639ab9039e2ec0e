# A repeated upload's warnings are lost, and its batch then passes `--strict`

## How it showed

A run came again to its batch, now with an ignored `c.jsonl.tmp` beside its logs. That `submit --strict` exited with 2. A later `submit --batch B --wait --strict`
without runs exited with 0. After a first upload with that file, it exits with 2 as well.

## Cause

The warnings were [only in the answer to that upload](upload-with-missing-log-passes.md). The stored run and its reports stay as they are, and the batch noted nothing.

## Fix

Before the answer, the batch stores them among its rejections, under the run's own name, and waits for a copy outside the catalog. So they are deleted, expire and are rebuilt as those are.
An older node keeps the entry too, and takes it for a rejection that has been mended. The batch's description, summary, counts and digest have them, and `submit --batch` adds them to its reports.
They stay, as a first upload's do, until the run is deleted. A run's own report belongs to no batch, and does not have them.

`submit --fail-on-new --strict` heeded only the warnings of the runs that it was given, though it judges the whole batch. It now exits 2 for the others' too.

## Test

`BatchGateTest.aBatchKeepsTheWarningsOfARepeatedUpload`, `aStrictGateOnNewFailuresHeedsTheWarningsOfTheWholeBatch` and `andThoseOfAKnownFailure`; `SharedRecordsAfterLossTest.soDoARejectionAndWarningsThatFollowManyMendedOnes`.

## Cost

Such an upload waits for two disks or the bucket, and gets 503 without them. Reading a batch lists its rejections twice. Neither was timed. `GET /v1/batches/{batch}` has the new key `warnings`.
The number `rejected` in the list of batches counts these entries, as it does mended rejections. An older node shows one as a rejection once its run is deleted.

It was tried beside two nodes of 54240ace, and two of 1.0. They listed no rejection, and the entry outlived an upload through them. A gate that asks a node of 54240ace does not get the warning.

## Review

Where the warnings took the place of a mended rejection, the batch's cached counts still had the run as passed. That is mended
(`BatchGateTest.theWarningsOfARunThatWasOnceRejectedReachTheBatchsCounts`, which failed first).
