# A repeated upload dropped its manifest's tags

## How it showed

A tester of the core found it, on the real programs. The same logs came again, with other tags in their manifest. The answer was 200, and no search for those tags found the run.

## Cause

Only a first upload read the manifest's tags.

## Fix

A repeated upload whose tar differs from the stored one adds them, as it does those of its parameters, which win.

## Test

`NightlyHabitsTest.tagsComeFromTheManifestAndTheUpload`. That fails without the fix. The tester's case no longer shows the bug.

## Cost

None, [since](repeated-manifest-overwrites-a-parameter-tag.md) it replaces no tag.

## Review

On real nodes the first case no longer shows the bug. Its test fails on the code before the fix, and no older test was weakened.
The fix brought a new loss, seen twice on a real node. A parameter had won over the manifest's tag. The same manifest came again in a tar with a further file, and its tag replaced the parameter's.
And of manifests with `aaa`, `bbb` and `aaa` again, the last was dropped, since its tar was the stored one.

Since fixed: [repeated-manifest-overwrites-a-parameter-tag](repeated-manifest-overwrites-a-parameter-tag.md).
