# A bug that came back in one or two runs never raised an alarm

## How it showed

A tester of the clients found it, on the real programs. It failed 5 of 10 runs, was fixed for seven nights, and came back in 2. `--fail-on-new` exited with 0, and so it did two nights later, when all 10 runs failed.

## Cause

A return in fewer than three runs was excused, however long the absence. From the next night on the issue was ongoing, and was not judged again.

## Fix

A return also counts if failures that fell evenly on the nights from its last appearance until now would miss the absent ones less than once in 100 times. One that was excused is judged again on each night that goes on to have it,
and is `back` on the first that shows the absence to have been real.

## Test

`IssueTrackerTest.anIssueThatHadSurelyLeftIsBackThoughOnlyTwoRunsHaveIt` and `aReturnThatWasTooRareToTellIsJudgedAgainUntilItRaisesAnAlarm`. That fails without the fix. The tester's case no longer shows the bug.

## Cost

An issue whose rate swings can raise one more alarm after each absence.

`bench/false-alarms.py` ran on a real node before and after this fix and those of [pins](pinned-run-mutes-escalation.md), [stored issues](dormant-fingerprint-never-escalates.md) and
[experiments](experiment-is-taken-for-the-nearest-version.md), on the same seeds. Tollgate had 20 nights of 30 runs, of 32 processes and 5,000 events, with `no_dedupe`, `hasty_evict` and `self_promote`.
Its 45 questions were those without parameters, less 7, 20, 24, 29 and 58, which healthy runs of that size fail.

| nights | seed | false alarms in 17 nights, before and after | of those nights, how many exited with 2 | issues | added bugs that were flagged |
| --- | --- | --- | --- | --- | --- |
| one bug a run | 1 | 2, 2 | 6 | 11, 11 | 1 of 2, both times |
| one bug a run | 5001 | 3, 3 | 4 | 11, 11 | 1 of 2, both times |
| all three bugs in every run | 1 | 2, 2 | 3 | 12, 12 | 1 of 2, both times |
| all three bugs in every run | 5001 | 2, 3 | 4 | 10, 10 | 1 of 2, both times |

The outputs differ in just that one alarm: a rare issue was back, in two runs. A night that exits with 2 can't count as an alarm; where that was looked into, a question was invalid in a run that lacked its map.
Of five added bugs only `trim_early` and `early_ack` failed three runs. The second was missed, as it was [over `self_promote`](../issues.md#on-seeds-that-were-not-tuned-on) before.

A copy of the rule in a script, not the program, was given 3,000 histories of 20 nights of 30 runs, with one issue whose rate never changes:

| its failed runs a night, on average | 0.1 | 0.3 | 1 | 2 | 3 | 5 |
| --- | --- | --- | --- | --- | --- | --- |
| false returns in 1,000 nights, before | 0.0 | 0.4 | 1.3 | 2.1 | 1.6 | 3.3 |
| after | 0.0 | 0.9 | 4.6 | 5.4 | 3.0 | 3.9 |

Both were run again after the later fixes to [returns](excused-return-is-forgotten-after-a-clean-night.md), [expiry](expiry-moves-a-returns-alarm-into-the-past.md), [pins](pins-of-several-nights-excuse-a-surge.md),
[merges](merged-dormant-issue-never-escalates.md) and [experiments](experiment-on-its-own-run-makes-failure-old.md). In the first table's order, the real node gave 3, 3, 2 and 3 false alarms, so one more, and as many issues and exits with 2 as before.
Two of the eleven were returns, and the others new issues of one or two runs. The added bugs were `failover`, `rights_dup`, `trim_early`, `no_fence` and `early_ack`. That list was chosen anew, so these figures don't compare with the table's:
2 of 2, 2 of 3, 2 of 3 and 1 of 3 were flagged. `early_ack` was missed twice and once exited with 2, and `failover` was missed once.

A new copy of both rules in a script had 3,000 histories of 20 nights, and 200 of 200 nights. Every absence stays open until an alarm, so a long history has more of them:

| its failed runs a night, on average | 0.1 | 0.3 | 1 | 2 | 3 | 5 |
| --- | --- | --- | --- | --- | --- | --- |
| false returns in 1,000 nights, of 20, before the later fixes | 0.0 | 0.7 | 3.9 | 4.8 | 2.7 | 3.5 |
| after | 0.0 | 1.5 | 10.5 | 7.0 | 3.5 | 3.5 |
| of 200, before | 0.4 | 1.5 | 3.4 | 4.6 | 2.1 | 3.9 |
| after | 1.9 | 6.5 | 21.1 | 10.7 | 3.2 | 3.9 |

Both were run once more after the two last fixes to expiry, [the first](expiry-of-a-streaks-first-night-moves-the-alarm.md) and [the second](expiry-revives-an-absence-that-swallows-an-alarm.md).
The real node again gave 3, 3, 2 and 3 false alarms, with as many issues, and as many of the 17 nights exited with 2. Of the added bugs 2 of 2, 2 of 3, 2 of 3 and 2 of 3 were flagged.
The outputs differ in one place, and it is no gain: the night of `early_ack` that had exited with 2 now exits with 1, for the return of an unrelated old issue. The copy of the rule shows more of the cost:

| its failed runs a night, on average | 0.1 | 0.3 | 1 | 2 | 3 | 5 |
| --- | --- | --- | --- | --- | --- | --- |
| false returns in 1,000 nights, of 20 | 0.0 | 1.6 | 12.3 | 12.0 | 12.0 | 3.6 |
| of 200 | 1.9 | 6.6 | 25.1 | 17.4 | 12.9 | 3.9 |

## Review

On real nodes the first case no longer shows the bug. Both tests fail on the code before the fix, and no older test was weakened.
Two further histories of 10 runs a night passed, each twice, on a real node:

- 3 failed runs, seven clean nights, 1, 0, and then 4 on four nights. None raised an alarm, though the first 4 does without the 1. Only the last absence was judged.
- 1, seven clean nights, 3, 0, 0, 3, 6. The 6 raises an alarm, but not if the first night is deleted just before it. The alarm then belongs to the night before, which has already passed.

Since fixed: [excused-return-is-forgotten-after-a-clean-night](excused-return-is-forgotten-after-a-clean-night.md), [expiry-moves-a-returns-alarm-into-the-past](expiry-moves-a-returns-alarm-into-the-past.md).
