# An experiment's failure made a real one old

## How it showed

A tester of the core found it, on the real programs. Monday passed a draft, and was also asked a lower cap, which failed. Tuesday's draft differed from Monday's by a comment, and a run really passed the cap. `--fail-on-new` exited with 0 for some caps.

## Cause

[The preferred version](issues-count-one-version-a-night.md) was tonight's own, or else the first of a list in which drafts come by their hashes.

## Fix

`NightVersions` compares the questions: their expanded text, expectation and skew. Those that are worded as tonight's count. If none is, a failure is old only if every wording has it.

## Test

`BatchGateTest.norDoesAnExperimentBesideAnotherDraft`. That fails without the fix. The tester's case no longer shows the bug.

## Cost

After a question is reworded, a known failure is new once more if an experiment on each earlier night lacked it. A digest waits for the reports of all of a night's versions.

## Review

On real nodes the first case no longer shows the bug. Its test fails on the code before the fix, and no older test was weakened.
A suite that was edited, asked of the earlier night and edited back made no failure old. An experiment still did in two cases, each twice, and before the fix too:
if it brought a run of its own into the earlier batch, and if that batch's real checks had been asked run by run, so that only the experiment was bound.

Since fixed: [experiment-on-its-own-run-makes-failure-old](experiment-on-its-own-run-makes-failure-old.md).
