# Only a record excuses a failure

**The problem.** On a month of nights and pull requests, 2.1's `--fail-on-new` missed 6 regressions of 16, and passed every night that a dead harness had cut short. A pull request that showed a bug first made it "ongoing" for main.
So could an experiment, a cancelled build, a pin, or merely listing the issues. Each had one cause: the baseline was inferred from whatever batches existed, and about twenty patches had tried to guess which of them were meant.

## What is stored

| design | why not |
| --- | --- |
| go on inferring, from batches of one line only | a night that nobody gated would still excuse, and expiry, deletion and later checks would still rewrite the past |
| the node records a night when it is asked for the judgement | a gate that is killed, or whose output is lost, would excuse what nobody was told |
| the node judges again when it records | runs that arrive in between would be recorded unreported |
| **the node's answer contains the night, and the command sends it back after its output** | |

A night has counts, and no bit for each run: those would be 2.5 KB a fingerprint at 20,000 runs. It also stores whether each failure was news. 2.1 worked out again which earlier night had raised an alarm, and got another answer once a night had expired.

An issue's row only *names* failures. In 2.1 a fingerprint that had joined a stored issue was thereby old, which is how a listing could turn the gate green. The command also keeps its own failures' fingerprints, and drops its exit code 1 only if the node has excused each.

The list of issues replays all batches through the same classes, and writes nothing. The cost: for batches without a line, the digest and the list may group one fingerprint differently, until a mute or a merge stores the issue. Either id finds an issue.

## What the page knows of a gate

The page judged a batch by its line, and so could pass what a gate with `--since` had failed.

| design | why not |
| --- | --- |
| the batch keeps its first `--since`, as it keeps its line | 2.1 lets one batch be held against several |
| it keeps the latest | anybody's later try with a laxer one would turn a failed night green |
| it keeps each one's name | the other batch may be deleted, or get the failure later |
| **it keeps what each `--since` had at the time, and readers get the gravest answer** | |

The cost is that a mistaken `--since` keeps the page red. At first a token that may only read stored nothing, lest any reader turn a batch red. Its gate gave a link to its own answer, and the page stayed greener than that gate.
Such gates are now remembered apart, and can only add to what the page would show without them. A reader can thus take an excuse off the page, but changes no gate's answer and no night.
The link went with that, and so did the case of one gate too many: it now takes the place of the laxest.

## What pins keep of a deleted batch

Three times such a run counted where it should not. The last time it excused a failure through `--since` and met a `sometimes`, and the next batch of its name also turned out to inherit the line.

| design | why not |
| --- | --- |
| it stays a member, with a mark | each reader must remember the mark, and only that of the size did |
| it leaves, and the batch is gone | the simplest. But in 2.1 the batch lists it, and a second deletion removes it once it is unpinned. The audit checks both |
| **it moves to a table of its own, without results** | |

Whatever judges reads members, and so can't meet it. Only the lists of runs, the summary and orders ask for both tables. The next batch of that name is a new row with a new id.
The deleted batch's night stays in its line, since it is a record of what a gate reported.

## The rate of an older version's mute

2.1 stored no rate. The first upgrade took that of the last seven batches, less a last one that had escalated. After 2 runs in 40, a mute, and twice 30 in 40, the mute thus excused 30 in 40.
2.1 did store when the mute was set, so only earlier batches count now. That alone fails where those have expired, which is usual, or where the escalation came first. So the pooling also stops at the first batch that goes beyond it.

## The statistics

These are 3.0's. [3.1's rule](nights-by-fingerprint.md) and [the present one](open-and-closed-bugs.md) have other figures.

`MonthsOfNightsTest` plays three flaky bugs that are never fixed, about twelve new or reverted bugs a month in pull requests, of which half are merged, and a harness that dies on one night in twelve. Each bug fails in seven ways, each half as common as the one before.
The workload is my own invention, and has about 83 gates a month. I expected 2.1's statistics to do as they were. With 60 runs a night, on the seeds that I tuned on, they did not:

| step | false alarms a month |
| --- | --- |
| 2.1's, on records, and also for each question and fingerprint of an issue | 9.2 |
| a fixed issue takes no rare variants; its rate is that since its last news, not that of its worst stretch; nights before a bug came don't make its rarer ways a surge | 4.5 |
| a part's absence counts only on nights that have the rest of its issue; a stray run must be back by its own fingerprint too | 3.2 |
| the k-th absence since the last news gets 1/k² of the 1% | 2.2 |

The three changes of the second row were not measured apart. On new seeds (`-Dseed=5000 -Dprojects=20`), over 120 months each:

| runs a night | regressions | missed in 3 runs or more | passed as a rare variant | false alarms a month, by chance | for a known bug's new way | short nights that passed |
| --- | --- | --- | --- | --- | --- | --- |
| 30 | 3,448 | 0 | 1 | 0.5 | 1.8 | 0 of 308 |
| 60 | 3,567 | 0 | 0 | 0.9 | 1.6 | 0 of 314 |
| 300 | 3,609 | 0 | 0 | 0.7 | 1.1 | 0 of 289 |

So the aim of one false alarm a month is met only by those that chance causes. The others are the rule that three runs which fail in a way that no night has are a new issue. They mostly come soon after a bug, while it still shows new ways.
To excuse them would also excuse a second bug in the same question, so I left the rule, and then split the test's count in two. The regressions strike at least a quarter of the runs; rarer ones were not tried.

By kind, in 60 months at each size (`-Dseed=7000 -Dprojects=10`). About three in five fell on pull requests, which record nothing and so meet the same new way again:

| runs a night | one new way in 3 runs or more | several that make 3 runs together | other new ways | back | escalating | a month |
| --- | --- | --- | --- | --- | --- | --- |
| 30 | 54 | 52 | 20 | 47 | 5 | 3.0 |
| 60 | 54 | 40 | 9 | 42 | 9 | 2.6 |
| 300 | 45 | 17 | 1 | 15 | 11 | 1.5 |

I tried two laxer rules on the same seeds. Both miss regressions, of about 1,800 at each size, and both would change what a rare variant is, so neither was taken:

| a variant is also rare if | false alarms a month, at 30, 60 and 300 runs | regressions missed |
| --- | --- | --- |
| each of its fingerprints has under 3 runs | 2.1, 1.8, 1.3 | 5, 0, 0 |
| it has under half as many runs as its issue | 1.9, 1.2, 0.7 | 27, 6, 0 |

A mute's test is laxer (1%) than a surge's (0.1%), since it may rest on one batch: one run in 10 and then all 10 would otherwise pass.

## The JUnit file

A case for each run and question made 81 MB of a night of 20,000. Failures stay listed one by one, up to a limit, since those are what people open and what the gate skips. Passes are counted once there are over 250 verdicts.
That is far below what GitLab needs. It is a judgement of what anybody reads, and keeps ten runs of 49 questions in proportion to a whole night.
