# A bug returned unnoticed the night after another of its issue

## Who found it

An independent test of the gate.

## How it showed

After none in 440 runs it failed 8 of 40, and the gate passed.

## Cause

News was judged by issue, so the first bug's return settled the absence of both.

## Fix

Each fingerprint has its own series. See [the design](../nights-by-fingerprint.md).

## Test

`RegressionsTest.aBugIsBackThoughAnotherOfItsIssueCameBackFirst`, which fails on 3.0.

## Cost

More false alarms; [the design](../nights-by-fingerprint.md) has the figures for all its changes together.
