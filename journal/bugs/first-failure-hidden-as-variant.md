# A question's first failure passed as a rare variant

## How it showed

Two runs had two lease holders, for the first time, and were also slow. They were filed under an old issue about slowness, and the night passed.

## Cause

A rare group joined any issue that had failed half of its questions, or that explained it, whatever its other questions were.

## Fix

A group with a question that no earlier night has failed founds an issue of its own. So it is new, no mute of another issue covers it, and a person can
still mute or merge it. "Most of its questions" now means over half.

## Test

`IssueTrackerTest.aQuestionsFirstFailureIsNewThoughItsRunsAlsoFailKnownQuestions`, `aQuestionsFirstFailureIsNewThoughAMutedIssueExplainsIt` and
`halfOfAGroupsQuestionsAreNotMostOfThem`. `aRareVariantIsNotNewButABugThatReplacesAnotherIs` expected a first failure to pass; its first night now fails that question too.

## Cost

Each question can raise one more false alarm, on the night when a known bug first fails it. What an earlier night had filed as such a variant now shows as an issue of its own.

`bench/false-alarms.py` gave the same output before and after, on tollgate with 33 questions and 20 nights of 30 runs. Ratis was not run again.

| nights | false alarms in 17 nights | issues | added bugs that were flagged |
| --- | --- | --- | --- |
| one bug a run | 0 | 6 | 2 of 2 |
| all three bugs in every run | 1 | 5 | 2 of 4 |

Payments had 49 questions and 20 nights of 30 runs, of 32 processes and 10,000 events, with `forget_vote`, `diverge` and `lock_leak`, and eight bugs added in turn. The sizes and bugs behind
[the first figures](../issues.md#on-seeds-that-were-not-tuned-on) were not recorded, so 54240ace was run on the same seeds.

| nights | false alarms in 17 nights, before and after | issues | added bugs that were flagged |
| --- | --- | --- | --- |
| one bug a run | 2, 2 | 8, 8 | 6 of 6, both times |
| all three bugs in every run | 2, 2 | 8, 9 | 5 of 5, both times |

The one further issue raised an alarm on the second night, which the script does not count: two questions failed for the first time, in one run.

## Review

On a live mixed cluster, a question that a recheck added to a batch that had passed was new, and so was one in a later batch. A night that was compared with itself by `--since` [passed](since-itself-passes.md).
The changed test is as strict for what it is about: its old first night was the bug, and two new tests hold the opposite.
