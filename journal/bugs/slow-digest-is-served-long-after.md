# The page showed an old digest for twice as long as one slow read had taken

## How it showed

A tester of the core found it, on real nodes. After a get from the bucket that took 25 s, `digest?recent=true` lacked a failed run for another 50 s.

## Cause

A digest was reused for twice the time that it took, with no limit.

## Fix

For 5 s at most (`DigestCache`).

## Test

`DigestCacheTest`. It failed without the fix.

## Cost

A watched batch whose digest takes over 2.5 s is digested more often.

## Review

Somebody else read the change and ran the first case again. The old digest lasted 5 s. No other case was tried.
