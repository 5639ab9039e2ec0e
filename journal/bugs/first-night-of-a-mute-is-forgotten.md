# A mute forgets a line's first night after 200 more

## Who found it

A reading of the code, when [a like bug](mute-shrinks-after-200-nights.md) was fixed.

## How it showed

A bug was muted at 6 runs of 6 on one line. It reached another with 6, and then had 1. 200 nights after that, 6 of 6 failed the gate.

## Cause

A failure or a wording that reaches a line after its mute is held to its first night there. That rate is not stored, so the oldest of the latest 200 nights stands in for it. That may be lower, or higher, though never above the rate that the mute stores.

## Fix

Open. The first night's rate would have to be stored with the mute. To mute the issue again stores the line's own rate.

## Test

`open-bugs/first-night-of-a-mute-is-forgotten`, which is expected to fail.

## Cost

None.
