# A run that 3.0 had declared lost did not come back

## Who found it

A review of the source.

## How it showed

On simulated nodes, on disks and in a bucket. A pinned run counted as lost, and its file turned up after the upgrade. It stayed lost, and a pack was deleted after `--retention` (P112).

## Cause

[The earlier fix](lost-runs-copy-returns-and-expires.md) goes by where the logs had been, which 3.0 did not note. Its packs have no index.

## Fix

A run's row still has the hash and length of its logs. A migration lists such runs (`UnplacedLogs`). A file in the run's folder is known by its name. A stray pack is searched at each offset where a tar may begin (`PackSearch`), and what has the hash gets its place back. The earlier fix does the rest.

## Test

`LostLogsTest.runsThatVersion3HasLostComeBackToo` and two new cases of `aDamagedCopyStaysForAsLongAsItsLostRun`, which failed before. `PackSearchTest`.

## Cost

One walk through all runs, in the background. No stray pack expires during the upgrade, or while a small run that 3.0 lost is left. A damaged pack is kept, but gives nothing back. A node that still runs 3.0 may expire its own copy.
