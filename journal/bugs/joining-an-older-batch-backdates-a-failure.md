# Adding a failing run to an older batch made its failure old

Status: fixed. WRONG: a false pass of `--fail-on-new`.

## How it showed

A tester of the core found it on a real cluster. Tuesday had a new failure. Its run was added, with no suite, to an old batch in which people collect runs. That batch became the issue's first night, and Tuesday passed.

## Cause

Nights are in the order in which their batches began, but `CheckTiming` told earlier from later by the order in which the run had joined them.

## Fix

If a run has come from a batch that began later, its checks count for this one only by a binding. So do those that it brought along if it has left a batch, whose start is unknown.
If the older batch has bound a version that the run brings, and the upload does not ask that, the batch first gets the entry [`+part`](new-failure-backdated-by-shared-run.md), and then such runs don't count for it either.

That left one order, which a developer then showed on a real node in four ways: the run joins the older batch still without the check, that batch has bound the version, and the later one asks it afterwards.
Now a check also tells each batch that the run has joined coming from a later one, which gets `+part` if it has bound the version.
[A check and a join at the same moment](check-races-with-a-join.md) could still miss each other. That, and the cases of the review below, led to [the rule for checks in doubt](deleted-staging-batch-erases-a-clean-night.md#fix), which also replaces what is said above of runs that have left a batch.

## Test

`BatchGateTest.norIfItsRunIsAddedToAnOlderBatch` and `norIfItIsAskedOnlyOnceItHasJoinedTheOlderBatch`, which fail without the fix.

## Cost

An upload into a batch reads its run's record once more, and counting a night reads the starts of its runs' earlier batches. So does a check of a run that is in several batches. Not timed. A failure that only such runs show in the older batch may be new once more.

## Review

Read, and run on real nodes. The first case now passes. These gave a false pass of `--fail-on-new` when they were tried:

- **New with this fix.** A clean night's runs were checked in a staging batch, and added to the night with no suite. Once that batch is deleted, the night does not count, and a bug that is back after it is ongoing.
- The older batch has the run, and is then sent another run with the suite. That binding makes the check its own.
- The run joins the older batch, and the later one is deleted and sent again. The older batch has bound the version, or the run got the check after it had joined.
- The run joins a bound batch through a 2.0 node, which writes no `+part`.

Also new: a run from a later batch that is uploaded to the older one with each of two suites in turn does not count there for the second. The test was not run without the fix.
