# A repeated manifest overwrote a parameter's tag

## How it showed

A tester of [an earlier fix](repeated-upload-drops-manifest-tags.md#review) found it, on the real programs. A parameter had won over the manifest's `commit=unknown`. The same logs came again in another tar, and the tag was `unknown`. That fix had caused it.

## Cause

The manifest's tags replaced the run's whenever the tar's bytes differed.

## Fix

A repeated manifest adds only keys that the run lacks.

## Test

`NightlyHabitsTest.tagsComeFromTheManifestAndTheUpload`. That fails without the fix. The tester's case no longer shows the bug.

## Cost

Only a parameter can change a tag.

## Review

On the real programs the first case no longer shows the bug. The test fails on the code before the fix, and no older test was weakened.
By reading, a parameter's tag that is stored while a repeated manifest is being validated could still be overwritten, since a second attempt keeps the first one's tags. 40 such pairs of uploads to a real node did not show it.
