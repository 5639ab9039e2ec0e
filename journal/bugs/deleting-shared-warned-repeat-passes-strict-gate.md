# Deleting a shared run cleared a warning that only one batch's upload had

## Who found it

An independent test of the fixes.

## How it showed

The same logs went to two batches by a plain `PUT`, once with a `c.jsonl.bak`. That batch's `--strict` gate went from 2 to 0 when the run was deleted. `submit` stores such an upload under another name.

## Cause

`MemberTable.wouldGoUnnoticed` left that warning out, since a deletion is the only way to clear it (701e20b5).

## Fix

It counts, as a first upload's does. The deletion leaves a rejection in that batch alone, which the clean upload mends. In a batch that has the run to itself, the deletion still clears the warning. Expiry keeps it, and other logs in an expired run's place already left a rejection.

Deleting a run that a batch has twice, as its rejection `RUN+twice` advises, still clears a warning that only the second upload had. That is from reading, and was not tried.

## Test

`SharedRunsTest.norIfOnlyItsOwnUploadHadAWarning` fails without the fix, for a stored and for an expired run. The two tests after it pass either way. On a real node the case above now exits with 2.

`BatchGateTest.aBatchKeepsTheWarningsOfARepeatedUpload` expected the false pass. It now expects 2 after the deletion, and still 0 after the clean upload.

## Cost

Until that upload, the batch fails without `--strict` too.
