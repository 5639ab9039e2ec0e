# A team's request left no trace if all its batch's runs were foreign

## Who found it

An independent test of the fixes for tokens, on a real node. The bug came with those fixes, and was in no release.

## How it showed

The request got 202 with `runs: 0`. The batch did not list the suite, and its gate exited 0.

## Cause

[The order skipped every member](batch-lets-token-delete-foreign-run.md), and only members' results told what a batch was asked.

## Fix

An order that skips a member notes the version as unanswered, as for a batch whose runs have all expired.

## Test

`SharedRunsTest.aBatchCountsAsAskedThoughNoneOfItsRunsIsTheTeams`.

## Cost

None.
