# The isolation suite passed a transaction that read two versions of one key

## Who found it

An independent test of the shipped suites.

## How it showed

A client logged each read as it happened: version 0 of x, and then version 1. Every level passed.

## Cause

The suite read only the maps of the event that commits, where the second read had replaced the first.

## Fix

Every version that `read` has had in the attempt that commits makes edges, and must have been committed. So a repeated read is a cycle from snapshot isolation on.
The same change finds a dirty read that a clean one replaces, and a lost update whose read is replaced by that of the transaction's own write.

## Test

The fixture `txns-unrepeatable-read`, `SharedSuitesTest.eachReadOfTheAttemptThatCommitsCounts`, and `READS_LATEST_AGAIN` in `IsolationSimulator`.

## Cost

A run that replaces reads has its graph built twice. [The suites' premises](../suite-premises.md) has the figures.
