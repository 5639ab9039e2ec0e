# A surge passed if it was spread over ten fingerprints

## Who found it

A review of the source.

## How it showed

In a test, a question went from 10 failing runs of 100 to 60, and passed, muted or not.

## Cause

Only single fingerprints could escalate.

## Fix

`GateRule` also judges a question's fingerprints together: those of one first night, all that are reported, those of one mute, and all that are muted.

## Test

`RegressionsTest.andOneThatIsSpreadOverTenWays`, which fails on 3.0.

## Cost

More false alarms; [the design](../nights-by-fingerprint.md) has the figures for all its changes together.
