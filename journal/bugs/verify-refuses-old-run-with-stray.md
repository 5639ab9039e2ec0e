# `verify` refused a true verdict of 3.0

## Who found it

An independent test of the fixes.

## How it showed

Its run had a log under another name, and `verify` exited 1.

## Cause

Since the fix of [log-named-json-is-left-out](log-named-json-is-left-out.md), it took those logs for no run.

## Fix

It checks the verdicts, and says that they may be about a part of the run.

## Test

`VerifyCommandTest.anOlderReportOfARunWithAnUnreadLogIsNeitherRefusedNorConfirmed`.

## Cost

None.
