# The isolation suite failed a commit that timed out and landed later

## Who found it

An independent test of the shipped suites.

## How it showed

Logged as a commit, it broke strict serializability, since a later transaction still read the old version. Under any other label, its version was read and never committed.

## Cause

The suite knew only commits, each of which precedes whatever begins after it.

## Fix

An event labelled `unknown` claims versions. Its transaction counts if another has read a version that it claims and no commit does, and it precedes nothing in real time.
A transaction that reads its own write is no evidence for another that claims the same version; the simulator found that false alarm in a first draft.
If two that count claim one version, the log does not say which made it, and `only_distinct_claims` fails. Leaving both out would pass a read that goes back behind that version.

## Test

The fixtures `txns-late-commit-undone` and `txns-one-version-claimed-twice`, `SharedSuitesTest.aVersionInDoubtDoesNotHideTheNext`, and the timeouts in half of `IsolationSimulator`'s runs.

## Cost

The writer after each claimed version is compared with all earlier versions of its key. [The suites' premises](../suite-premises.md) has the figures.
