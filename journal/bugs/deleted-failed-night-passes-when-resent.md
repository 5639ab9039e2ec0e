# A failed night passed once it was deleted and sent again

## Who found it

An independent test of what the release had admitted.

## How it showed

The same runs exited with 1 twice, and with 0 after the deletion.

## Cause

Nights went by the batch's id, so its own record excused it.

## Fix

In `NightTable`, a batch with the name of its line's last night is that night. It is held to that night's size too.

## Test

`RegressionsTest.aNightThatIsDeletedAndSentAgainIsTheSameNight`, which fails on 3.0.

## Cost

A pipeline that gives every night one name has one night, which goes on failing. While a node of 3.0 leads or answers, the old rule applies.
