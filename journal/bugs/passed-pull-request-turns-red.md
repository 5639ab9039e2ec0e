# A pull request that had passed turned red

## Who found it

A trial of 3.1 as a new user.

## How it showed

Its only gate exited with 0. Once a later night of main had fixed an old bug, its page and digest showed 1, with that issue "back".

## Cause

Every reader judged the batch afresh, against nights that came after it.

## Fix

[The answer is stored](../recorded-answers.md), and so is the size that the batch was held to.

## Test

`StandingTest.aPullRequestThatPassedStaysSoWhenItsLineFixesTheBug`, its converse, and `largerNightsDoNotMakeAGatedPullRequestShort`.

## Cost

One row for each gated batch and suite. A mute shows in a standing only once the gate is repeated.
