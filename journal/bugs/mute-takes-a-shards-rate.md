# A mute that is set during a shard takes that shard's rate

## Who found it

A trial of 3.1's gate as a new user would use it.

## How it showed

A line had a bug in 5 runs of 100. It was muted while the next night had 3 runs, all failing. A night with 50 of 100 then passed.

## Cause

A mute took its rate from the last night with the issue, whole or not, and lowered it only once a whole night had followed. That night was itself judged by the shard's rate.

## Fix

Only whole nights give a mute its rate, or set a line's allowance. A mute of what no whole batch has excuses nothing.

## Test

`OpenAndClosedTest.aShardOfFailingRunsRaisesNoAllowance` and `aMuteOfWhatNoWholeBatchHasExcusesNothing`.

## Cost

Whoever mutes a new issue before its first batch is whole must mute it again.
