# A pull request's issue changed its id with the next shard

## Who found it

An independent test of the gate.

## How it showed

A hook got `issue.reported` for an id that no later answer had.

## Cause

Only a night stored which issue a fingerprint had joined.

## Fix

A batch is sorted into issues beginning with those of its standing.

## Test

`StandingTest.aPullRequestsIssueKeepsItsIdWhenAnotherShardArrives`.

## Cost

As on a line, a later shard's further fingerprint may be an issue of its own. The list of issues may still group the two, and takes either id.
