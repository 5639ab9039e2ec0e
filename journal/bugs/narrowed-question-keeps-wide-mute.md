# A narrowed question kept the wide wording's mute

## Who found it

An independent test of the clients and the gate, on a real node.

## How it showed

A question was muted at 20 runs of 40, narrowed in a pull request, and muted again. It then went from 2 to 30 of 40 on main, and passed.

## Cause

An earlier fix gave a new wording the old one's rate on the line, and stored that guess as if it had been measured.

## Fix

It gets its own rate in the batches if that is lower. And any rate of a line that had no such failure before the mute is held to the first night that has it.

## Test

`RegressionsTest.aNarrowedQuestionDoesNotKeepTheWideOnesMute`, whose four cases failed before.

## Cost

A pull request with a low rate by luck makes the mute tight. Mute again.
