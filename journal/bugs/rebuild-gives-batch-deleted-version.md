# A rebuild gave a night that was sent again the deleted one's version

Status: fixed. WRONG: a false pass.

## How it showed

A tester of operations found it on a real node. A night's runs were in a second batch too. The suite was mended, the night deleted, and the same runs were sent to it again.
After a restore to before that and a rebuild, the night was bound to the old version for good, and passed. A night that had not bound the name again got the old binding too.

## Cause

The rebuild took a run's check for proof that the later batch had bound that version. A run that outlives the deletion always has the deleted batch's check.

## Fix

Only a [receipt](later-batch-loses-an-unasked-binding.md) keeps or replaces such a binding now. `SuiteBindingTable.vouch` makes one from the `bindings` of a later batch's manifest. It goes by the run's checks only if the run is
not shared, or the manifest is an older version's and can say no better. Manifests and copies that are written during a rebuild leave the deleted batch's bindings out, or the next rebuild would believe them.

## Test

`LaterBindingTest.aBatchThatIsSentAgainHasOnlyWhatItHasBoundItself`, in both stores, which fails without the fix.

## Cost

A manifest or a copy of the shared records reads one more znode for each binding. Not timed.
A later batch's binding is freed if it has no receipt and only manifests of 2.0, which lack the batch's start, show it.

## Review

Read, and run. The first case now passes. The [random histories and mixed clusters](later-batch-loses-an-unasked-binding.md#review), in which nights were deleted and sent again after an edit, gave no batch a deleted one's version.
A restore beside an older node was not tried, nor the test without the fix.
