# A mistyped `--replace-keeper` looked like a success

## Who found it

A review of the source of 3.0.

## How it showed

The node logged an error, and became ready as an ordinary one. The runbook takes ready to mean that the old keeper has been replaced.

## Cause

A server that never joined counted as one that has retired.

## Fix

With a blank `keeper` folder it stays not ready, and `/readyz` lists the servers.

## Test

`MembershipTest.aNodeThatIsToReplaceAnUnknownServerIsNotReady`.

## Cost

A new node that has been given a stale `--replace-keeper` is not ready until that is dropped.
