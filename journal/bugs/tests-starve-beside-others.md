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
parts, so too many ran at once. That they failed for want of cores is inferred from those times.

The first was [a bug of the product](report-opens-the-reserve-to-logs.md). It also sets its reserve by the free space, which other tests change by gigabytes.

## Fix

The three are tagged `alone`, and run after all other parts. Their limits, workloads and assertions are as they were. The costs are raised.

## Test

The three tests.

## Cost

CI has one more part, of about a minute, with nothing beside it.
