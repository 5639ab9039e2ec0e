# A recheck turned a green night red

## Who found it

A trial of 3.1 as a new user.

## How it showed

After one exploratory `recheck` the home page said "1 issue not excused", and `digest --fail-on-new` exited with 1, also after `cancel` and `delete suite`.

## Cause

Every version that a batch was ever asked counted, but for those whose name showed that they came from the page.

## Fix

A version that is first asked of the stored runs of a gated batch [is exploratory](../recorded-answers.md) until it is gated by name.

## Test

`RecordedAnswersTest.aRecheckIsNoPartOfANightButASuiteThatCameWithItsRunsIs`, and `StandingTest.aSuiteThatIsAskedAfterTheGateIsNoPartOfTheStanding`.

## Cost

A pipeline that asks a second suite after its first gate must gate that by name.
