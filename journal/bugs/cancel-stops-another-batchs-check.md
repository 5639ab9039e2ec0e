# One batch's cancellation dropped the jobs of another

## Who found it

An independent test of the core, on real nodes.

## How it showed

Two batches had the same 40 runs and asked the same suite. One cancelled, and all 40 checks of the other were `cancelled`.

## Cause

A check had one `cancellation` for everybody. Who had asked was not stored.

## Fix

A check keeps `Wishes`: for each batch, and for calls on the run itself, whether it wants the check and since which block. A batch takes back its own wish, and the job ends with the last. A late request is held against its own asker's cancellation, so an upload that another batch's cancellation overtakes is checked too. `DELETE` on the run's check names the job, and still stops it for all.

A batch that has cancelled shows a shared check as it stands. Showing `cancelled` there was the other choice. It was dropped because a batch's summary would then contradict its runs' reports.

A row that 3.0 wrote has no wishes. Every batch that follows it then counts as wanting it. Whether the run itself had also been asked can't be known, and is taken to be so only if no batch had.

## Test

`SharedRunsTest`. The model of `CommandHistoriesTest` had the same mistake, and now has wishes and calls on single runs. Both fail without the fix.

## Cost

About 50 bytes a check for each asker. Asking for a check that is final now writes a block. `--max-failures` waits for the checks that others still want.
