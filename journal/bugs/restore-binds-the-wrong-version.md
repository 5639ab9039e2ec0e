# After a restore, a batch's runs were asked another version of the suite than the batch had

## How it showed

Random calls on a real node, with restores and rebuilds between them, were compared with the same calls on a node without faults. Two histories differed in what a suite's bare name meant in a batch:

1. A batch bound the name to version 1, the suite was edited, and a restore lost the binding. An upload before the rebuild bound the name to the edit, even if it got 503.
   The rebuild overwrites no binding, so the night stayed split, and its summary was of a version that its earlier runs were never asked. If the suite had been deleted, the upload got 404.
2. A batch was deleted, and a later one of its name had only a rejection so far. After a restore and a rebuild the later batch had the deleted one's binding, and so asked its runs the questions from before an edit.

## Cause

1. Nodes put the lost versions of suites back at once, but bindings only in the rebuild, and an upload did not ask whether its batch had lost anything.
2. `NoteArchive.clearBatch` removed the bindings only of a batch that was empty, and a rebuild mended only a name that the later batch's runs were asked.

## Fix

1. `ResourceLookup.likelySuite`, which every upload passes before it binds anything, refuses the bare name of an edited suite in a batch that lacks records. The 503 names the rebuild. `suiteToCheck` asks for the lost runs again when it binds.
2. Once all runs are back, `SuiteBindingTable.removeCleared` removes a binding that the deletion's note names, if none of the batch's runs was asked that version. That [went too far](rebuild-frees-a-live-binding.md) at first.

## Test

`LostBindingTest`, and `CallsAfterLossTest.norIfTheLaterBatchHasNotBoundTheNameYet`.

## Cost

Such uploads wait for the rebuild, unless they name a version. An upload into a batch that names an edited suite costs one more read; not measured.
If a later batch of a deleted one's name has bound the same version and has no run of it yet, a restore to before the deletion frees that name.

## Review

Six histories were played on a real node, beside one without faults. One showed [a batch without a binding](rebuild-changes-an-unbound-batchs-version.md) change its version.
In another, a restore lost a batch whose runs had all been deleted, and its next upload bound the name to an edit. That is harmless: no run of the earlier version is left to split the night, and the answer names the version.
A batch that the backup had, empty or not, kept its binding.
