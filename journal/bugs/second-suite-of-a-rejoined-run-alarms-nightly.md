# A second suite's known failure is new every night, if its run is tried in a scratch batch first

Status: open. A false alarm, and no false pass.

## How it showed

A tester of [an earlier fix](deleted-staging-batch-erases-a-clean-night.md) found it, on the real programs. That fix has caused it, and stays, since the false passes that it ends are worse.
Each night begins. A fixed seed's failing run is then sent with two suites to a scratch batch, and with both to the night, and the scratch batch is deleted. The second suite's gate exits with 1 every night.
It does not if the scratch batch begins before the night, or is kept. The tester also saw an alarm on every second night, where those send the run before the night before them does.

## Cause

The upload with the first suite notes that the run has brought the second from a later batch. The upload with the second leaves nothing that ends this doubt, so the night's failure does not count as known.

## Fix

None was tried. It would take a record, for each run and batch, of the suites that were asked by name.

## Test

`BatchGateTest.aKnownFailureOfASecondSuiteIsOngoingThoughItsRunWasTriedElsewhereFirst`, which is expected to fail.

## Cost

None.

## Review

The test was run, and shows this bug: the second suite's gate exits with 1 and calls the failure new, while the first suite's exits with 0. If the scratch batch is kept, both exit with 0.
It has two nights, and takes any other exit than 0 for the bug. It does not cover the alarm on every second night.
