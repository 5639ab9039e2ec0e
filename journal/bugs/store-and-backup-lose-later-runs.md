# A restore did not bring back logs that the copy of `store` had

## Who found it

An independent test of restores.

## How it showed

A run was acknowledged between the backup and the copy of `store`. After the restore it got 404, and its file was set aside, to be deleted.

## Cause

Only the catalog could name a run. A pack did not even say where its runs end.

## Fix

While the cluster is in doubt, `ForgottenRuns` uploads again the files from before the rebuild that have no row. It takes the path of any upload, and dates each by its file's stamp, so the rule for late calls
keeps it from undoing a deletion. New packs end with their runs' names and lengths, in a form that 3.0 reads.

## Test

`upgrade/test_rehearsals.py`, with single and packed runs. Two cases of `RebuildCommandTest` expected 404 for such a run, and now expect its logs.

## Cost

A run comes back without its batch, checks and pin, and one whose deletion was lost may come back too. Its logs take twice their space until the old file expires. A forced rebuild waits up to 30 s for this.
Packs that 3.0 wrote are not split.
