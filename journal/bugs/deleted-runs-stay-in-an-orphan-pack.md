# Deleted runs stay in a pack that was never recorded

## How it showed

A node was halted between storing a pack of 64 runs and recording it. The client repeated the call, and later deleted the batch. After 150 s the runs were still in `store/set-aside` on three nodes (P83, P116).
Seed 880102 of [the promise checks](../promise-checks.md#the-last-checks-of-31) had the same symptom, after a full disk. That seed was not played again.

## Cause

Only the writer's memory knew that the pack was never recorded. To the sweepers it was a stray like those that a forced rebuild forgets, so they kept it for `--retention`. A deletion removed only the files that the catalog named.

## Fix

A stray that was written since the last forced rebuild, and holds no lost run, is an `Orphan`: no client was promised those bytes. A pack's index names its runs, and any other file lies in its run's folder.
An orphan gets removal rows once a client has deleted one of its runs, and each of the others is deleted too or has the same logs in a recorded file. The command decides that again, from its own rows. Nothing goes while a rebuild is in doubt.

| option | why not |
| --- | --- |
| the writer notes on its disk what it has yet to record | a writer may never return, and after a restore the note could condemn a pack that was acknowledged |
| record each file before it is stored | one more command for every upload |
| remove every orphan at once | the stamp alone would then stand between a mistake and lost logs. A deletion is a second, independent proof |

## Test

`OrphanTest`, on disks and in a bucket. Its two cases of removal failed without the fix, and the others show what stays. On three real nodes the 64 runs were gone 30 s after their deletion.

## Cost

One read of the catalog for each page of strays and one for each orphan, in each sweep. An orphan pack is read once.

## Not covered

These still wait for `--retention`: a pack with a run that was never sent again, a pack of reports, which has no index, and the orphan of a run that expired and was not deleted. A bucket is swept only every ten minutes.
