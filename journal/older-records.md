# Older nights and mutes keep the tests that they were made under

## The problem

4.0 divides one false alarm in 100 among all of a suite's fingerprints. So a night or a mute that 3.1 had stored [excused more after the upgrade](bugs/older-records-excuse-more.md) than before it.
Two attempts moved shares of that budget to the older records. One left most cases, and one broke the bound.

## The wrong guess

Both took the bound to hold for older records too. It can't: two mutes of 3.1 are beyond it by their levels alone. Either those records excuse more, or they are outside the bound, and a false pass is the worse.

## Options

| option | why, or why not |
| --- | --- |
| older records excuse nothing | every pull request fails after the upgrade, and every mute is lost. Not built |
| they excuse no doubling, whatever chance says | to cover 3.1's sums it must hold against every night in sight, and then one night without a rare bug ends its excuse. Not built |
| 3.1's levels in 4.0's tests | 3.1 also has other windows, other groups, and four tests of an absence. Not built |
| **3.1's tests beside ours** | 500 lines in `gate.older`, which can only add alarms |

They apply to a bug that no night of 4.0 has reported on the line, and to a mute without the mark `bounded`. So they end by themselves for a bug that goes on failing, and never touch a record of 4.0.

## Measurement

[`Differential`](trials/older-records/Differential.java) has the real 3.1 record random lines, and judge six pull requests on each. 4.0 is given those rows, and judges the same.
A line has 2 to 21 nights of 20, 60 or 200 runs, and three bugs in two questions, with 1, 3 or 8 fingerprints each. A third have a mute. The workload is invented. These are seeds 1,000 to 2,199, and seeds 0 to 299 gave the same picture.

| | pull requests | 4.0 answers otherwise, before | after |
| --- | --- | --- | --- |
| 3.1 failed, lines without a mute | 2,041 | 170 | 0 |
| 3.1 failed, lines with one | 1,082 | 129 | 0 |
| 3.1 passed | 4,077 | 428 | 428 |

It has no merge, no short night, no undecided run and no night of 3.0. `RegressionsTest` has cases of the last.

## Next

The 428 are probably the absences that `OlderNights` closes early, which was the first attempt's way to be strict. 3.1's tests make that needless as a guard, so it could close at 4.0's level.
