# Nights and mutes of 3.1 excuse more than they did

Mended in part, and still open.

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
| a night with 5 of 200, beside eight other fingerprints | 21 of 200 | passes |

## Cause

3.1 held an absence against a bug's rate since it was last news, and judged together the fingerprints that came on one night. `OlderNights` did neither.

The rest is the new rule. 3.1 tested a mute at 1 in 100 and a night at 1 in 1,000, however many fingerprints there were. It also took undecided runs for failed ones before an absence, and judged earlier absences again.

## Fix

`OlderNights` now does both of the first two. Together they nearly halve the missed returns: on the first seeds from 170 to 120 by the fingerprints together, and to 104 by the rate since the last news.

The levels stay. A mute that is tested at 1 in 100 uses up the gate's whole bound by itself, and mutes don't expire. To agree on every return would take 3.1's rule beside the new one.

## Test

`OpenAndClosedTest.alsoARareOneThatHadSurged` and `andOneWhoseWaysWereEachTooRareToTell` fail without the fix.
`RegressionsTest.andExcuseNoHigherRateThanTheyDid` and `norDoItsNightsBesideOtherOpenBugs` are expected to fail.

## Cost

A flaky bug that the older nights happened to lack is closed more often. It then fails pull requests until a night has reported it.
