# A suite's issues count only one version for each run of a night

Status: open

## How it showed

A batch of one run was checked against a suite, and then against a draft of it with another question. Both failed, and both `submit`s exited with 1.
`cutcheck issues` listed only the first question's failure.

## Cause

`BatchHistory.count` takes each run by the first of [the night's versions](new-failure-backdated-by-shared-run.md) that it was checked against, and leaves it out of the others.

## What a fix would need

A night must join the failures of all its versions for each run, and still count that run once. It needs a rule for a question that two versions word differently
under one name. None was attempted. Until then, read each version's digest, or give experiments a suite of another name.

## Test

`open-bugs/issues-count-one-version-a-night/reproduce`, expected to fail.
