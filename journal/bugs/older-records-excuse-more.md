# Nights and mutes of 3.1 excuse more than they did

Mended by [keeping 3.1's tests for those records](../older-records.md). This entry has the attempts before that.

## How it showed

What earlier releases have stored is meant to excuse no more under 4.0. The upgrade's twelve pull requests agree, but their rises are from 3 runs of 30 to 28.

So 3.1's own gate recorded 1,500 random lines, and both gates judged six pull requests on each. A line has 2 to 21 nights of 20, 60 or 200 runs, and two bugs in one question, with 1, 3 or 8 fingerprints each.
Their rates jump among 0, 2%, 5%, 15% and 45%. In a pull request one of them is drawn anew, so some are no worse than their line. The workload is invented, and the table is of seeds that the fix was not made on.

| 3.1 | pull requests | 4.0 answers otherwise | with the fix |
| --- | --- | --- | --- |
| failed on a return | 2,826 | 165 | 84 |
| failed on something else | 2,221 | 163 | 158 |
| passed | 3,953 | 254 | 323 |

Some of 3.1's failures were its false alarms, and I did not tell those apart. These are none:

| stored by 3.1 | a pull request with | 4.0 |
| --- | --- | --- |
| 20 nights with 1 run of 60, one with 30, and a clean one | 30 of 60 | passed, and now fails |
| a night with ten fingerprints in one run of 60 each, and a clean one | the same ten | passed, and now fails |
| a mute at 2 of 20 | 10 of 20 | passes |
| a night with 5 of 200, beside eight other fingerprints | 21 of 200 | passed, and now fails |

## Cause

3.1 held an absence against a bug's rate since it was last news, and judged together the fingerprints that came on one night. `OlderNights` did neither.

The rest is the new rule. 3.1 tested a mute at 1 in 100 and a night at 1 in 1,000, however many fingerprints there were. It also took undecided runs for failed ones before an absence, and judged earlier absences again.

## Fix

`OlderNights` now does both of the first two. Together they nearly halve the missed returns: on the first seeds from 170 to 120 by the fingerprints together, and to 104 by the rate since the last news.

In a bug's first week its two counts are one, so the budget paid for a test that is never made. Those shares now go to each question's commonest such bug, for older and newer nights alike.
If they are all of one question, it so has 3.1's 1 in 1,000. The 1,500 random lines were not played again.

| other options | why not |
| --- | --- |
| 3.1's levels for every older record | two mutes, or eleven fingerprints, are beyond 1 in 100 by their levels alone. And mutes don't expire |
| the shares of all tests that are not made go to mutes, which gives a lone mute 3.1's 1 in 100 ([the change](../trials/shares-by-totals/mutes.patch)) | it mends the mute, and breaks the bound: 16 false alarms in 1,440 gates with 200 muted fingerprints in 20 questions, where `MonthsOfNightsTest` allows 14. A mute's counts are not plain samples, so its slack is not spare |
| no share for a fingerprint with too few failures to fail, by Tarone's rule ([the code](../trials/shares-by-totals)) | it mends the night too, for every fingerprint. But tonight's counts then choose the level, so more failures of one bug could turn another's failure into a pass |

What that left: mutes, the other fingerprints, several questions at once, and the returns.

## Test

`OpenAndClosedTest.alsoARareOneThatHadSurged` and `andOneWhoseWaysWereEachTooRareToTell` fail without the fix.
`RegressionsTest.norDoItsNightsBesideOtherOpenBugs` failed before the shares moved, and `andExcuseNoHigherRateThanTheyDid` failed until 3.1's tests were kept. `GateModel` has the new levels.

## Cost

A flaky bug that the older nights happened to lack is closed more often. It then fails pull requests until a night has reported it.
