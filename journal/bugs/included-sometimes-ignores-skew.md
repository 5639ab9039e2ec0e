# A top `skew` was dropped for an included `sometimes`

## Who found it

An independent test of the clients and connectors.

## How it showed

Waits five seconds apart counted as contention under `skew = 5`.

## Cause

`IncludingFiles` did not count `sometimes` among the questions that may pass for lack of a bound.

## Fix

It does, unless the question only asks whether some process is ever in a state, which no bound changes.

## Test

`IncludesTest.aSkewThatMayBeMeantForAnIncludedQuestionIsRefused`, which failed first.

## Cost

A top `skew` beside 3.0's copy of `deadlock.toml` is refused. The present one is not.
