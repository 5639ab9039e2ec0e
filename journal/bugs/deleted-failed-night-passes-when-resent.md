# A failed night passed once it was deleted and sent again

## Who found it

An independent test of what the release had admitted.

## How it showed

The same runs exited with 1 twice, and with 0 after the deletion.

## Cause

Nights went by the batch's id, so its own record excused it.

## Fix

In `NightTable`, a batch with the name of its line's last night is excused by nothing that was news to that night. [The first fix](resent-night-excuses-a-return.md) made the two one night.

## Test

`RegressionsTest.aNightThatIsDeletedAndSentAgainIsTheSameNight`, which fails on 3.0.

## Cost

A pipeline that gives every night one name goes on failing for a new bug. While a node of 3.0 leads or answers, the old rule applies.
