# A new bug passed as a rare variant

## Who found it

An independent test of what the release had admitted.

## How it showed

A fingerprint that no night had, in 2 runs of 20, passed `--strict`.

## Cause

Any group of under three runs was put down to an old issue of its question, and excused.

## Fix

No variant is excused. It is only grouped with an issue, and only with one that fails ten times as many runs of the batch. See [the design](../nights-by-fingerprint.md).

## Test

`RegressionsTest.aNewWayFailsHoweverRareAndWhateverElseFails`, which fails on 3.0.

## Cost

A known bug fails the gate for each new fingerprint, until its line has reported that. This is the largest part of the new false alarms.
