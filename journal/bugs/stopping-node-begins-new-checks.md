# stopping-node-begins-new-checks

## How it showed

`SchedulingRulesTest.aStoppingNodeFinishes…` failed 69 of 196 histories: a stopping node began checks, was cut off in them, and left jobs behind.

## Cause

The dispatcher was stopped only after the wait, nothing was given away while there were no more jobs than cores, and waiting uploads were still validated.

## Fix

`Handover` stops the dispatcher first, and gives away every first check and query that is not under way, also those that are recorded after the signal. Uploads that wait to be
validated get 503, on which a peer that passed one on tries another node. A first check that has proved long is still not waited for, but it is given away once it has
published what it has. Re-checks move when the node has left, as before.

## Test

That test, with its limits as they were, now plays 40 histories and played 5. `aStoppingNodeLeavesNoJobBehindThatItHadNotBegun` also watches that no check begins after the signal.

## Cost

A lone node no longer works off its line of first checks as it stops; they wait for its return. A client has to send an upload again that was waiting at the signal.

## Review

Later changes shifted the histories, and about one in fifty failed: an upload that was being validated at the signal had the core first, and the
begun check took 15.8 s. The test's limit was raised for that case, and then put back. Instead the node now ends such a validation too, and answers 503.
Nobody else has tried to break that, and [one later history](overloaded-histories-miss-their-limits.md) missed another limit, which is mended.
