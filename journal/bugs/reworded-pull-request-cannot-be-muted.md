# A pull request that reworded a question could not be muted

## Who found it

An independent test of the gate's new rule.

## How it showed

Main had a muted bug in 4 runs of 40. A pull request reworded its question, and still failed after the issue was muted again. The new rule caused this.

## Cause

A batch is held only to its line's rates, and the line had none for that wording.

## Fix

`MuteSurvey` gives a wording that a line was never asked the rates of the one that it was asked last. The pull request's own rate never counts.

## Test

`RewordedMuteTest`, which fails without the fix.

## Cost

A rewording that changes the fingerprint, or fails far more runs, can be muted only once a night of the line has it.
