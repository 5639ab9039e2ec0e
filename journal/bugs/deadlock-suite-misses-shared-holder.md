# The deadlock suites missed a cycle through one of a lock's holders

## Who found it

An independent test of the shipped suites.

## How it showed

A second reader replaced the first in `holder`, and a cycle through the first exited 0.

## Cause

That locks are exclusive was a premise, but no question.

## Fix

`*_holders_are_exclusive` fails if a held lock passes to one that did not wait for it, unless its holder then waits for it. Forms that also asked whether the old holder later waits on any server were `incomplete` or unconfirmed on 300,000 events.

## Test

`SharedSuitesTest.theDeadlockSuitesPassOnlyWhatTheyCanSee`, which failed first.

## Cost

A system whose locks expire or are taken over must set `lock_takeovers` or `detector_takeovers`. Further holders that are never logged can't be seen.
