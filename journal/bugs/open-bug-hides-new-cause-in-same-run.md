# An open bug hides a new cause in the same runs

This bug is open.

## Who found it

An independent test of the gate.

## How it showed

A pull request added a second bug, later in the six runs that an open one already failed. The gate passed.

## Cause

A verdict has one witness, and its cause is evaluated only there.

## Why it is not fixed

Two fixes were weighed, and neither was built. Both ask the question again without the causes that were found, on its budget.

- **Several fingerprints for one verdict** is the right one. But the catalog keeps one failure for a run and question, and the gate adds up a question's counts because a run fails it in one way. The joint tests and the bound on false alarms rest on that.
- **One key for all of a run's causes** needs none of that. But each combination of known bugs is then new, a bug is new again when its neighbour is fixed, and the keys that nights and mutes have stored stop matching.

Neither helps a default key, which is no expression that a query could exclude. The manual lists the limit, with the way round it.

## Test

`open-bugs/open-bug-hides-new-cause-in-same-run` is expected to fail.
