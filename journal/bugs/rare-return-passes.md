# The return of a very rare bug passes

## Who found it

`MonthsOfNightsTest`'s hard workload, with `-Dseed=9000 -Dprojects=5`.

## How it showed

7 of 963 regressions pass, 2 of them in three runs or more. All are returns.

## Cause

The gate sees only counts, and these are counts that a flaky bug gives too. With Fisher's test of the nights since the last news against the absence, at 60 runs a night:

| a fingerprint's runs before | whole nights without it | chance |
| --- | --- | --- |
| 2 | 2 | 0.11 |
| 1, 1, 1 | 1 | 0.42 |
| 1 | 15 | 0.06 |

The first two are of a bug that was missed twice, in three runs or more. Some others are less likely than 0.01, but were their fingerprint's third absence or later, which gets a ninth of that or less.

## Fix

`cutcheck issues --resolve` [closes a bug](../open-and-closed-bugs.md), and its next failing run then fails the gate. The return of a bug that nobody has resolved can still pass, since no rule can tell it from unchanged code. Take nights of 20 runs with 1, 0, 0, 0 and 1 failures. After that first night, an untouched bug of one run in fifty gives just those counts 8.1% of the time, and may give the very same logs.

Before that I built these rules, and played each at 60 runs from seed 9000: 20 hard projects, with about 3,700 regressions, and five unchanged ones, with 1,800 gates.

| a fingerprint is also back | missed | in three runs or more | unchanged code fails by chance |
| --- | --- | --- | --- |
| 3.1's rule | 23 | 4 | 4.9% |
| by the sum of those that joined it before its first absence | 22 | 4 | 4.9% |
| the same, at a chance of 1 in 10 | 14 | 1 | 5.7% |
| with 1 in 100 for every absence, however many it has had | 19 | 2 | 12% |
| after its first absence, always | 11 | 1 | 11% |
| at a chance of 1 in 10 | 6 | 1 | 16% |
| after three nights without it | 3 | 1 | 58% |
| after any night without it | 0 | 0 | 82% |

Only the last ends the bug. Under it every flaky bug would have to be muted, and a mute excuses a return at its rate, so the same miss would come back. The others only move the limit, and none was taken. The third row is the cheapest; in the hard projects it raised the alarms by chance from 328 to 447.
More runs a night make a fix plain sooner.

Not tried: judging one bug's failures of several questions together. By a reading of the 23, about half would then be plain. But a night does not record which runs they shared, and a rare bug's ways are seldom one issue.

## Test

`OpenAndClosedTest.oneRunWithAResolvedBugFailsUntilANightHasReportedIt`, `LinesTest.aResolvedBugFailsInItsFirstRun`, and `MonthsOfNightsTest`, in which no return of a resolved bug may pass.

## Cost

A team must say when it has fixed a rare bug.
