# The expiry of an old rejection deleted a new one of its name

## How it showed

A tester of the core found it, on real nodes. A batch had only rejections as old as the retention, and was sent again while they were swept. The fresh rejection went, and the gate exited with 0.

## Cause

`BatchTable.expire` deleted each by its name, whatever its version.

## Fix

It deletes only the version that it has read.

## Test

`BatchRejectionsTest.norDoesOneThatComesAgainWhileTheOldOneExpires`. It failed without the fix.

## Cost

None.

## Review

Somebody else ran the first case once more on the real programs, and it no longer shows. No other case was tried then.
Later the test was seen to fail without the fix, but another case broke it, on three real nodes, in 3 of 5 attempts. The sweeping node was paused for some seconds, while the batch was deleted and sent again.
The fresh rejection had the old one's version, 0, and went, and the gate exited with 0. That was reported as a bug of its own.
