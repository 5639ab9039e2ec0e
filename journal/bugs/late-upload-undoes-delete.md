# An upload whose client had gone undid a deletion

## How it showed

Uploads waited on a hung disk. Their name, which had no run yet, or their batch was deleted meanwhile, and came back when the disk did. A later rebuild could also make a run of such an upload's files. This is bug 19 of [faults](../faults.md).

## Cause

An upload looked only for tombstones, and not in its transaction. A name without a run and a batch get none, and a repeated upload did not look at all.

## Fix

That of [late-calls-undo-later-ones](late-calls-undo-later-ones.md). Every `DELETE` of a name or a batch leaves a mark, which clean-up does not go by. A first and a repeated upload both commit only if there is none since they arrived.
One that resumes a check also yields to a cancellation, and one that changes a tag to any other upload. A rebuild makes no run of files without a manifest if their name has such a mark, which an upload that fails after its batch's deletion leaves too, if it can reach the catalog.
`StateOnArrival` keeps its two older values, since older nodes go by them.

## Test

`LateCallsTest.anUploadThatIsUnderWayYieldsToTheDeletionOfItsNameOrBatch`, and its cases with a paused node; `MarkTableTest`.

## Cost

See [late-calls-undo-later-ones](late-calls-undo-later-ones.md). An upload that an older node takes, or is passed, is held only to what that version checks.

## Review

The mark of a deletion was lost with the catalog, and a rebuild then adopted the upload's files: [abandoned-upload-outlives-its-deletion](abandoned-upload-outlives-its-deletion.md).
The rest is in [late-calls-undo-later-ones](late-calls-undo-later-ones.md#review).
