# A mute that was set during a half-sent night kept that shard's rate

## Who found it

An independent test of the gate's fixes.

## How it showed

A night's first shard had 2 runs, both failing, and the issue was muted. That night ended at 2 of 40, as did the next two. Then 40 of 40 passed.

## Cause

[The earlier fix](short-first-night-freezes-a-mutes-rate.md) covered only nights after the mute. A line's own rate was final, though a short night had given it.

## Fix

The mute notes that night's batch. From it up to the first whole night with the failure, the lowest rate counts.

Mutes that are stored already, or that a node of 3.0 sets or rewrites, have no such note and keep their rate. By reading, so does a line whose rates the mute did not store, as one beyond its 16.

## Test

`RegressionsTest.norDoesOneDuringWhichTheMuteIsSet`, whose four cases fail without the fix. The model in `SeededHistory` follows.

## Cost

A mute's rates have the optional field `shortBatch`. A night that is low by luck makes such a mute stricter, until it is set again. That also holds for a mute that is renewed during a short night.
