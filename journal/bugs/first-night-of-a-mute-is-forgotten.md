# A mute forgets a line's first night after 200 more

## Who found it

A reading of the code, when [a like bug](mute-shrinks-after-200-nights.md) was fixed.

## How it showed

A bug was muted at 6 runs of 6 on one line. It reached another with 6, and then had 1. 200 nights after that, 6 of 6 failed the gate.

## Cause

A failure or a wording that reaches a line after its mute is held to its first night there. That rate is not stored, so the oldest of the latest 200 nights stands in for it. That may be lower, or higher, though never above the rate that the mute stores.

## Fix

Whatever a mute takes from a line's nights is stored with that line's next night, as a `MuteOnLine`.

That also ends two false passes, which the new tests showed. A line whose first night had 2 runs of 20 passed with 11. And a mute of 3.0, which goes by the line's nights before it, fell back on a pull request's rate.

## Test

`RegressionsTest.andThatOfTheFirstNightOnAnotherLineOrWording` and the second case of `itsMutesAreHeldToWhatTheLineHadThen`, which failed before. The case above now exits with 0 on a real node.

## Cost

A table of format level 2, with a row for each such mute and line. Recording a night reads the line's nights once more. A night that was out of sight before the upgrade is not found again.
