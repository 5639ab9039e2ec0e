# growing-line-finishes-nothing

## How it showed

Two simulated nodes with one place for long work each got a job of about 40 s, without checkpoints, every 7 s. After 47 minutes and 107 core-minutes, none of 400 had ended.

## Cause

Each newcomer put out the one before. The line had a turn every four minutes, which lasted 30 s, and then that job went to the end of a line that kept growing.

## Fix

Protection lasts for at least a minute. In the line's round robin a job keeps its place for its first three minutes, and then moves back by the square of the further ones (`ServiceHistory.SENIOR`).
So the number of turns ahead of it does not grow with the line.

## Test

`EveryJobEndsTest.aLongJobEndsThoughNewerOnesKeepComingAndNoneGoes`, in which the first job ended after 5 to 10 minutes on 12 seeds, and `ServiceHistoryTest`.

## Cost

An upload that does not fit beside newly protected work, and that no peer takes, may wait a minute; it was 30 s. While such a flood lasts, most of the time still goes to newcomers that are put out again.

## Review

Only its test in `EveryJobEndsTest` was run, in simulation, with `-Dseed=7700`, and passed. It was not tried on real nodes, nor without the fix.
