# rebuild-forgets-suite-edit

## How it showed

An edit of a suite got 201, and was gone after the catalog was lost and rebuilt.

## Cause

The copy was written in the background, to one disk.

## Fix

Storing a text, also one that is there already, and a batch's first binding of a name wait for two nodes or the bucket, as a mute does. In a bucket each text is an object of its own under `issues/`.

## Test

`SharedRecordsAfterLossTest.anEditAndABindingSurviveTheCatalogAndTheirNodeFromTheMomentThatTheyReturn`.

## Cost

Those calls copy all shared records to two disks, or make three to six requests to the bucket, and get 503 if that fails; not measured. A node remembers which texts it has copied.

## Review

Read, and attacked in simulation on disks and in a bucket. A binding could be in no copy although an upload that used it was acknowledged: its own call had failed, or in a bucket a slow writer
had put the one object with all bindings back to an earlier state. With such copies put in place, the rebuilt batch had no binding, so its next upload would be checked against the newest version.
Now a run's manifest has the `bindings` that have chosen its suites: `SharedRecordsAfterLossTest.aBindingThatNoCopyHasComesBackWithTheRunThatUsedIt`. That costs each manifest one more request to the catalog (not measured).
