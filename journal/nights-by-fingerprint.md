# Each fingerprint is judged by its own nights

**The problem.** Independent tests found fifteen wrong answers in 3.0's gate. Most had two causes. A night recorded what it had seen as reported, so a mute, a merge or a rare variant made a failure old for good. And news was judged by issue, so one bug hid another.

## The design

[docs/issues.md](../docs/issues.md#what-is-news) has the rule. `GateRule` decides without looking at issues, from a `FailureSeries` for each fingerprint. `GateModel` is the same rule written plainly, with statistics from their definitions.
I wrote it just after the gate and not before, so it shows slips, but no mistake that both share. `GateModelTest` holds the gate against it on 100 seeded histories, and against three properties that don't depend on it.
3.0's gate fails the comparison and two of the properties; on those seeds it kept the one about more failures.

Two properties can't hold to the letter. A failure that was muted on its first night is reported on the first night after the unmuting, and not when it would have been. And a bug that is reported early, along with others, is not reported again. The test allows just those two differences.

| choice | why |
| --- | --- |
| what a night withholds is a list of its own, and no flag | a node of 3.0 drops unknown fields. A lost flag would excuse, and a lost list can't |
| each comparison is chosen without looking at the batch | 3.0 left out nights of under half the batch's size, so fewer runs could bring in a night that excused it |
| a question's fingerprints are also judged together | a surge can be spread thin. This only adds alarms |
| a merge still excuses, while it lasts | it is a person's word, like a mute. It covers the fingerprints that it was made with, up to the reported ones' rate |

## Misses and false alarms

`MonthsOfNightsTest`, on seeds that I did not tune on (`-Dseed=9000 -Dprojects=5`): 30 months and about 85 gates a month in each row. The workloads are my own invention.
In the hard one, bugs strike from one run in fifty up, a flaky bug fails 40% of the runs, and some pull requests make a flaky bug surge. The two gates see somewhat different histories, since a bug is fixed only once it is reported.

| runs a night | missed by 3.0 | missed now | 3.0's false alarms a month: by chance, and for a known bug's new fingerprint | now |
| --- | --- | --- | --- | --- |
| 30 | 2 of 858 | 0 of 901 | 0.5, 2.2 | 3.3, 11.1 |
| 60 | 0 of 967 | 0 of 967 | 0.7, 2.4 | 3.9, 10.7 |
| 300 | 0 of 906 | 0 of 906 | 0.3, 0.9 | 4.8, 3.7 |
| 60, hard | 209 of 1,056: 7.0 a month | 22 of 976: 0.7 a month | 0.5, 1.2 | 2.5, 10.7 |

Of those 22, 19 showed in one or two runs. A new fingerprint can't be missed, so they are returns or surges that chance could explain; I did not look at them one by one. On these seeds the hard case fails the test's demand of no miss, which it meets on its own.

What I tried against the false alarms:

| change | a month, at 30, 60 and 300 runs | taken |
| --- | --- | --- |
| a flaky bug's earlier absences still count after news | by chance, from 4.5, 5.0, 5.6 to 3.4, 3.8, 5.0 (seed 1, 24 months) | yes |
| the *k*-th absence gets 1/*k*⁴ of the chance | by chance, 2.5, 2.9, 5.3 (12 months) | no: little gain, and laxer |
| an absence that is judged again gets a hundredth | by chance, 2.5, 3.2, 5.2 (12 months) | no, likewise |
| a rare variant is excused beside an issue that fails ten times as many runs | in all, from 14.4, 14.6, 8.4 to 13.3, 11.3, 7.7 | no. It missed 29 in the hard case, and `GateModelTest` found more failures that turned a failure into a pass |

I had expected that last one to remove most of them. The alarms by chance come from there being some twenty series where there were three issues.

## What can still pass

- A new bug with an old one's fingerprint and rate.
- A surge that is spread so thin that only the question's total shows it, while another bug of that question fades.
- A return after nights that were all short, or left the question undecided.
