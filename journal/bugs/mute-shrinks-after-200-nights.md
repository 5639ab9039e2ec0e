# A mute's rate shrank after 200 nights

## Who found it

An independent test of the gate's fixes, on a real node.

## How it showed

A bug was muted at 6 runs of 6, and had 1 on the next night. 200 nights after that, 6 of 6 failed the gate.

## Cause

[An earlier fix](narrowed-question-keeps-wide-mute.md) took a rate for a guess if no night before the mute had that failure. But the gate sees only 200 nights, so in the end every rate was one.

## Fix

A guessed rate is marked when it is stored, and only such a one is lowered. To lower nothing after 200 nights would have given a narrowed question its wide mute back.

## Test

`RegressionsTest.aMuteKeepsItsRateOnceItsNightsAreOutOfSight`, which failed before. `aNarrowedQuestionDoesNotKeepTheWideOnesMute` now also plays 203 nights.

## Cost

One more field in a guessed rate. A rate that is held to a line's first night [needed another fix](first-night-of-a-mute-is-forgotten.md).
