# A bug is open or closed, and rates get one test

**The problem.** [3.1's gate](nights-by-fingerprint.md) held each fingerprint against every window of its nights, and in many groups. It missed little, but unchanged code failed 4% to 7% of its gates by chance,
no bound followed from it, and a new user could not predict its answer from 2,800 words. It also had to infer from counts that a bug was fixed, which [no rule can do](bugs/rare-return-passes.md) for a rare one.

## The design

[docs/issues.md](../docs/issues.md#the-gates-rule) has the rule and the proof of its bound. `LineBugs` follows the stored facts, `GateDecision` is the rule, `Chance` is Fisher's test from Commons Statistics, and `ErrorBudget` divides the levels.

| choice | why, and what else was weighed |
| --- | --- |
| a night stores what it closes, and a resolution is a row between two nights | a table of the present state alone could not judge a repeated gate as of its own night. A full state with each night would double what nights take |
| a checkpoint about every 50 nights | a gate reads 200 nights. Without it a rare open bug would become new again, and an allowance could creep |
| an allowance is a count, and not a percentage | an upper confidence limit would be easier to read. But at the 99.9% limit, 25 of 200 after 5 of 200 then has a chance of about 1 in 56, where Fisher's test gives 1 in 10,000 |
| two counts, the first week and the latest | the first alone lets a bug that was mostly fixed return; the latest alone lets one creep up |
| a batch may exceed neither | I first took the lower of the two. A lower rate of 40 runs then hid a rise that one of 280 showed, and the bound pays for both anyway |
| "over twice as often" stays | in a night of 20,000 runs every drift is significant |
| an absence is tested without the run that opened the bug | with it, any bug that was seen once would be closed in the end, however rare |
| only a whole night resets an allowance | [a shard of three failing runs](bugs/mute-takes-a-shards-rate.md) would else set it to 100% |
| `--resolve` unmutes | the mute would excuse the return |
| older nights close a bug at 3.1's chance, and are not converted | their rows lack only what they closed. With the new level they would excuse returns that 3.1 caught, and they still excused some until [3.1's tests were kept for them](older-records.md) |

## Dividing the level

I first divided it evenly among all fingerprints. Then 200 of them in other questions halved the power for a question that has one. Dividing among questions first won most of that back.

A bug has its first rate for seven nights of 200 runs, and then a pull request has the second. These are the shares of 200 trials in which the gate failed on a fingerprint of that bug that the line knew. The 200 others are in five other questions.

| change | runs | 3.1 | 4.0 | beside 200 others: 3.1 | divided evenly | 4.0 |
| --- | --- | --- | --- | --- | --- | --- |
| 5% to 15% | 200 | 95% | 93% | 97% | 70% | 88% |
| 5% to 25% | 50 | 93% | 87% | 90% | 56% | 74% |
| 1% to 5% | 200 | 66% | 56% | 65% | 22% | 45% |
| 30% to 80% | 20 | | | 97% | 46% | 83% |
| 10% to 30%, over ten fingerprints | 200 | 100% | 99% | | | |
| 10% to 40% over ten, while another of 30% in that question ends | 100 | 100% | 49% | | | |
| 5% returns after 1 clean night, unresolved | 200 | 100% | 100% | 100% | 14% | 98% |
| 1% returns after 3 | 200 | 56% | 33% | 49% | 0% | 9% |
| 1% returns after 10 | 200 | | | 87% | 62% | 85% |

The sixth row is what the tests for thin surges bought. They are gone, and with them the fixes for a [fading bug](bugs/fading-bug-hides-spread-surge.md) and a [thin fading bug](bugs/thin-surge-passes-beside-a-thin-fading-bug.md): such a surge may never show, unless the other bug was low for some nights before it.

## Bands

Giving those two fixes up was a mistake: a second reader restored their seven cases, and ten fingerprints that went from 10 runs of 100 to 50 passed. The same test now also judges *bands*: a question's fingerprints with 1 to 3 failures, 4 to 15, and so on.

| a band goes by | |
| --- | --- |
| the allowance's counts, as in 3.1 | picks those that were low by chance, which then seem to rise. No bound follows. Not built |
| **the counts of the batch and the allowance together** | Fisher's test is conditional on those totals, so the choice is free. Exact only if the allowances are of the same nights |

The bands take the last 1 / 1,000 of the bound, so no other test is blunter. All seven cases pass. In `MonthsOfNightsTest`, unchanged code then fails by chance in 2 of 4,320 gates, and with 200 fingerprints in 4 of 8,640. With each fix resolved it misses 0 of 2,990 regressions.
More failures can move a fingerprint to another band, so a gate that only a band fails may pass with more. The table above was not measured again.

## Simulated months

`SimulatedProject`, seeds 41000 to 41004, on which nothing was tuned but the choice above: 30 months and about 2,500 gates in each row. The workloads are my own invention. Histories differ a little, since a bug is fixed only once it is reported.

| runs a night | missed by 3.1 | by 4.0, if each fix is resolved | if none is | failed by chance: 3.1 | 4.0, resolving |
| --- | --- | --- | --- | --- | --- |
| 30 | 0 of 953 | 0 of 953 | 17 of 889 | 97 | 1 |
| 60 | 0 of 861 | 0 of 861 | 0 of 861 | 70 | 1 |
| 300 | 0 of 862 | 0 of 862 | 0 of 862 | 134 | 1 |
| 60, bugs from 2% up | 3 of 960 | 0 of 960 | 86 of 1,003 | 104 | 0 |

So **a team that resolves nothing misses more returns than under 3.1**. No miss was a surge.

| unchanged code, of 1,800 gates | 30 runs | 60 | 300 |
| --- | --- | --- | --- |
| 3.1 failed by chance | 64 | 98 | 128 |
| 4.0 | 5 | 1 | 1 |
| either, for a known bug's new fingerprint | 139 | 102 | 72 |

The last row is outside the bound, and is what `cause` and `--any-cause` are for: each bug here has seven ways.

With 200 fingerprints, in one question or in twenty, 1 or 2 of 1,080 gates failed by chance (`MonthsOfNightsTest`, `-Dseed=41000 -Dprojects=3`). That is so on a line, with a mute besides, and with only the mute. Under 3.1 it was up to 74%.

## Tests that changed

`GateModel` is again the rule written plainly, by the author of the gate, so it shows slips but no mistake that both share. These changes have had [a second reading](retired-reproductions.md#a-second-reading-of-the-tests-of-40).

| test | change |
| --- | --- |
| `RegressionsTest`, three cases of a surge beside a fading bug | **weaker**: the other bug has now faded a week before |
| its mute that is set during a line's very first, short night | it excuses nothing now, which `OpenAndClosedTest` asserts |
| its return in a bug's rarer way | the bug is resolved first |
| its spread surge under a mute, and a first night's cap | a longer quiet spell, and 15 of 20 for 11 |
| `NightComparisonTest`, three cases of faint returns | **weaker**: they now pin the absence that closes a bug, to the night |
| two cases of undecided runs before a return, and `LinesTest.deletingABatchChangesNoNight` | more runs, since 4 of 4 and then 0 of 4 closes nothing |
| `GateModelTest`, that another bug excuses nothing | **weaker**: other open bugs lower the level. Other lines and pull requests must now change no answer at all |
| `MonthsOfNightsTest` | stricter on alarms by chance, and on resolved bugs; **weaker** on unresolved returns |
