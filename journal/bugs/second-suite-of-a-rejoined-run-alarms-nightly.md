# A second suite's known failure is new every night, if its run is tried in a scratch batch first

Status: fixed. A false alarm, and no false pass.

## How it showed

A tester of [an earlier fix](deleted-staging-batch-erases-a-clean-night.md) found it, on the real programs. That fix had caused it.
Each night begins. A fixed seed's failing run is then sent with two suites to a scratch batch, and with both to the night, and the scratch batch is deleted. The second suite's gate exits with 1 every night.
It does not if the scratch batch begins before the night, or is kept. The tester also saw an alarm on every second night, where those send the run before the night before them does.

## Cause

The upload with the first suite notes that the run has brought the second from a later batch. The upload with the second leaves nothing that ends this doubt, so the night's failure does not count as known.

## Fix

The run's znode in the batch [notes each suite that was asked by name](unnoted-join-outlives-its-batch.md#fix), and that ends the doubt.

## Test

`BatchGateTest.aKnownFailureOfASecondSuiteIsOngoingThoughItsRunWasTriedElsewhereFirst`, which was expected to fail, and now looks at both suites.
`orThoughEverySecondNightAsksItBeforeTheNightBefore` has nights that overlap, and `aDoubtThatWasCountedEndsOnceTheRunIsAskedByName` shows that no earlier count is reused.

## Cost

[That fix's](unnoted-join-outlives-its-batch.md#cost).

## Review

Somebody else ran the first case on a real node. Both gates exit with 1 on the first night, and with 0 on the next three. [Random histories](unnoted-join-outlives-its-batch.md#review) with two suites gave no false alarm, unless there was a restore or an older node.
