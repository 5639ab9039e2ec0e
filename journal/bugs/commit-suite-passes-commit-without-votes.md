# commit-suite-passes-commit-without-votes

## Who found it

An independent review of the fixes to the shipped suites.

## How it showed

The suite passed a participant that commits on its own vote, one that commits without ever preparing, and a lost request to prepare whose field for the transaction has another name.

## Cause

Only the coordinator's decision was ordered after the votes, and only after those that exist. The simulator's truth had the same gap. Nothing guarded the field that is declared `unset`.

## Fix

A participant's commit must follow all votes too, and `tpc_commit_follows_own_vote` asks for its own. A field that is declared through a parameter is `invalid` if it is in no log and the selected messages have another that the query doesn't read.

## Test

The fixtures `commit-on-its-own-vote` and `commit-without-a-vote`, `SharedSuitesTest.aFieldUnderAnotherNameIsRefused`, and the stricter truth of `SimulatedSuitesTest.commitment`.

## Cost

One more question.
