# Readers of a digest with many causes silenced a node

## Who found it

An independent test of large batches.

## How it showed

Forty readers of 8,000 fingerprints left `/healthz` without an answer for 30 s.

## Cause

`CommonCause` united a group's runs anew for each fingerprint, and any number of readers judged at once.

## Fix

A group keeps its runs. Judging takes one of the two turns that counting does, and a reader that gets none in 20 s gets 503.

## Test

`StandingTest.aJudgementWaitsForItsTurn`.

## Cost

None.
