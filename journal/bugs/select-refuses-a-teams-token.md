# select refused a team's token

## Who found it

An independent test of teams.

## How it showed

`select --server` exited 4 on the team's own runs.

## Cause

It asked for the cluster's size, which such a token may not see, only to choose how many calls to make at once.

## Fix

`submit` and `select` share one call for that, which may have no answer.

## Test

`NamedTokensTest.aTeamSeesItsOwnAndTheTrailSaysWho`.

## Cost

A team makes six calls at once.
