# New notes could keep a starting node waiting for ever

## How it showed

A tester of every promise suspected it by reading, and one of the authors showed it in simulation. One peer can't hand its notes over, while clients keep deleting runs.

## Cause

Any new note counted as progress of the hand-over.

## Fix

Only notes up to the tick in which the node joined count, so new ones hold it up for a minute at most.

## Test

`ReplacedDisksTest.norForAPeerOutOfReachAsLongAsNewNotesKeepComing`. It failed without the fix.

## Cost

Two reads of the catalog as a node starts.

## Review

A tester who had not written it read it, and restarted one of three real nodes with an empty store while a client deleted runs. It was ready in 11 s, and its disk alone then gave a rebuild all 250 rejections. A peer that can't hand over was not tried.
