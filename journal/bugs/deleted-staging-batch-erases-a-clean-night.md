# Deleting a staging batch hid that a bug was back

Status: fixed. WRONG: a false pass of `--fail-on-new`.

## How it showed

A tester of the fix for [joining an older batch](joining-an-older-batch-backdates-a-failure.md) found it on real nodes. That fix had caused it.
Monday failed. Tuesday's runs passed in a staging batch, and were added to Tuesday with no suite. Wednesday failed, and the issue was back. Once the staging batch was deleted, it was ongoing.
If Tuesday had a failure, the list of issues lacked it.

## Cause

A deleted batch may have begun later, so a check that came from one did not count at all. But to drop a clean night is as unsafe as to count a later night's failure.

## Fix

A check can now be *in doubt* (`CheckTiming.isInDoubt`). The earlier night then counts what the run passes, and leaves open what it fails. The list of issues keeps the failure unless a later batch has the run. A check is in doubt if:

- the run came from a batch that began later, unless it had the check from an older one before;
- the run got it when it was in a further batch, and either this one bound the version only afterwards or it has `+later` or `+part`;
- the run has left a batch, and this one has not bound the version, or has one of those entries and got the run with its check.

A run that every night is asked by name is none of these. `PUT /v1/batches/B/checks/S` ends the doubt for a batch that has `+later`, by the entry `+all`. It does not undo `+part`.
[A later fix](unnoted-join-outlives-its-batch.md#fix) has replaced these conditions, and `+all`.

## Test

`BatchGateTest.aCleanNightCountsThoughTheBatchThatCheckedItsRunsIsDeleted` and `andItsFailuresStayListed`, which fail without the fix. `aRunThatEveryNightAsksIsOngoingWhileNightsOverlapAndAreDeleted` guards against false alarms.

## Cost

A failure that only checks in doubt show is new or back on the next night, also if the earlier night was sent the run again with the suite. Nights that only ever inherit their checks from deleted batches raise that alarm each time.
Counting a night with shared runs reads one more znode for each, and a few for the batch. A list does not reuse the count of a night whose runs in doubt are in a later batch. Neither was timed.
A join from a later batch writes `+later` for each other version that the run brings. Older nodes keep that and `+all` like any binding.

## Review

Run on one real node. The first case passes. In 40 random histories of joins, checks and deletions, with two suites, a new failure stayed new, also after a rebuild. The two tests were not run without the fix.
Fixed seeds raised no false alarm over nine nights with a rebuild after the fifth: with one suite or two, asked by upload or of the whole batch, with overlapping nights, and with old nights deleted or kept.

Two faults were found. The fix has caused both, and they were open at the time of this review:

- A false pass. A failure in doubt counts as a run that passed, so its issue looks rare. Monday failed 10 of 10, nine of them checked in a later batch that was deleted. Tuesday was clean. Wednesday failed 5 of 10 and exited with 0, though the list of issues called it alarming. It exited with 1 before the fix.
- A false alarm on every night, for the second of two suites, if the failing run is first sent to a scratch batch that began after the night and is then deleted. The night had asked both suites by name. Before the fix, and in 2.0, it was ongoing.

If every second night sends its failing run before the night before it does, and only two nights are kept, every second night raises a false alarm. That was not compared with earlier builds.
