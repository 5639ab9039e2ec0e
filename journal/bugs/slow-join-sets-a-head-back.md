# A slow look at an adopted head set its number back

Status: fixed. WRONG: a rebuild could succeed without a run, only on a store whose listings are lastingly wrong.

## How it showed

The tester of [the numbered heads](wrong-listings-outwit-the-index.md) suspected it by reading, and it was then shown in simulation. A node's head has gone, as after an hour's absence, and the node has a new session.
One call sees that and is slow. Others see it too, and store versions from 1 on. The slow one then sets the number back, so that the next run's key is in a version below the latest. The node is killed before it mends that, and the rebuild does not name the run.

## Cause

`ManifestIndex.join` compared what it had found with what the node knew before, and acted on that however much had happened since.

## Fix

A join leaves the number alone if another has set it meanwhile. It also compares with the number in use, and not with that of the last acknowledged put, which stays high until the new row has its second version.

## Test

`HiddenRunsTest.aSlowLookAtAHeadThatHasGoneDoesNotSetItsNumberBack`, which failed without the fix. The comparison with the number in use has no test of its own.

## Cost

None.
