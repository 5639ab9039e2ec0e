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
Left: an upload that finds a binding whose own call failed does not copy it again.
