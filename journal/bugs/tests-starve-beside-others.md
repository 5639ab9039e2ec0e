# Three tests failed on a machine that the other tests had filled

## Who found it

The project's CI.

## How it showed

The load was about 80 on 32 cores.

- `DurabilityTest.aNodeWhoseDiskHasReachedItsReservePassesUploadsOn` found a copy on the full node.
- `JoiningAndLeavingTest.aNodeThatIsToldToStopFinishesOrGivesAwayItsChecks`: the node gave its check away after its 22 s, and had not finished it.
- `StoppingWorkTest.aFiniteSearchIsNotKeptWaitingByEndlessOnes`: the search was still running after 150 s.

## Cause

The last two hold work against the wall clock. With five cores to themselves they take 18 s and 40 s, starts included. `.ci/costs.toml` had too few cores for most
parts, so too many ran at once.

The first sets a reserve of 8/7 of the free space, on a disk where other tests write and delete gigabytes. Every way to a new copy asks `ScratchFolder.freeBytes`,
so the free space must have risen by a seventh. That is from reading: the run left no record of it.

## Fix

The three are tagged `alone`, and run after all other parts. Their limits, workloads and assertions are as they were. The costs are raised.

## Test

The three tests.

## Cost

CI has one more part, of about a minute, with nothing beside it.
