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

Such a tag replaces one with the same key, as a parameter does.
