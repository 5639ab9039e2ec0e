# Unmuting changed nothing once a night had seen the failure

## Who found it

An independent test of what the release had admitted. A review of the source found the same of merges.

## How it showed

Main passed with a bug that none of its nights had failed on.

## Cause

A night recorded all that it had seen as reported.

## Fix

`Night.withheld` has what only a mute, a merge or `--since` excused. It is shown, and excuses nothing. A night of 3.0 excuses only what was news or what the new rule finds old, and nothing of an issue that has ever been muted.

## Test

`RegressionsTest.whatOnlyAMuteHasExcusedIsNewOnceItIsUnmuted`, which fails on 3.0. So do `andSoForAMerge` and `andNothingThatMayHaveBeenMuted`.

## Cost

One alarm after the upgrade for an issue that was reported, muted and unmuted.
