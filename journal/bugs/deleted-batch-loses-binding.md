# An upload that overlapped the deletion of its batch lost its suite's binding

## How it showed

The upload began the batch anew without a binding, so after an edit one bare name meant two versions in it.

## Cause

The name was bound on arrival, the deletion removed the binding, and the upload committed without it.

## Fix

The upload [yields](late-calls-undo-later-ones.md) to every transaction of its batch's deletion, the removal of a binding included, and to the expiry of a binding. A binding is removed only in a transaction
that finds no such batch. An upload binds only once its body has arrived and its client has been looked for.

## Test

`LateCallsTest.anUploadThatIsUnderWayBindsNoNameInADeletedBatch`; `MarkTableTest.aBatchThatIsBegunAnewWhileItIsDeletedKeepsItsBinding` and `anUploadYieldsToTheExpiryOfTheBindingThatItHasRead`.

## Cost

Such an upload gets 503, and is sent again.

## Review

With five real nodes, 25 batches were each deleted at a random moment among five uploads and an edit of the suite. Eleven deletions were overtaken. Each batch had one version afterwards.
