# The page rounded an incomplete peak's bounds

## How it showed

A tester of the clients found it, in Chromium. The page gave a bound as proved that was 83 below the report's.

## Cause

[The fix for peaks](page-rounds-large-peaks.md) left out `at_least` and `at_most`.

## Fix

They keep their digits too.

## Test

`BrowserTest.norAreTheBoundsOfOneThatIsIncomplete`. It failed without the fix.

## Cost

None.

## Review

Somebody else read the change and ran the first case again in Chromium. It no longer shows. No other case was tried.
