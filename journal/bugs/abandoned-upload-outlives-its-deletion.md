# abandoned-upload-outlives-its-deletion

## How it showed

An upload was given up, and its name deleted. After the catalog was lost, the rebuild made a run of its files.

## Cause

Clean-up set the files aside, since a name that had no run gets a mark and no tombstone. The mark was lost with the catalog.

## Fix

Clean-up removes files without a manifest if their name has either. That leaves the time until it does, so the files also say what they are: before a node keeps the first file of a name
for a first upload, it notes the name in `store/unacknowledged`. The run's manifest, which comes before any acknowledgement, removes the note, and so does any other request to hold the run's files.
A rebuild makes no run of noted files, also in a healthy cluster. Files of 1.0, and those of a run that has lost its manifests, have no note and come back as before.

An upload that an older node stores has no note either, so only clean-up stands between it and a rebuild.

## Test

`IncompleteRebuildTest.anAbandonedUploadWhoseNameIsDeletedLeavesNothingForARebuildToAdopt`, and `AbandonedUploadTest`, which loses the catalog at once.

## Cost

One more empty file and one more sync of a folder for each copy of a new run (not measured). `/peer/hold` has `firstUpload`; older nodes ignore it, and the folder.
A run whose upload got no answer, and which had its record but no manifest yet when the catalog was lost, no longer comes back.

## Review

On three real nodes, an upload's node was halted at `upload_kept`, `upload_replicated` and `upload_recorded`. The name was then deleted, or given the same logs, or deleted and given others. After a loss of the catalog all nine were right.
With every manifest removed by hand too, five of the six runs came back from their logs. The one whose name had had a recorded and deleted run did not, and the rebuild exited with 0. Older versions and buckets were not tried.
