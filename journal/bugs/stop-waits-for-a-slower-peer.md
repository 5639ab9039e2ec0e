# A stop waited for an upload that a slower peer was reading

## How it showed
`SchedulingRulesTest` allows a stopping node 14 s for each check that it has begun. Of seeds 0 to 599 (less 193 to 199), 192 took 14.3 s. With a peer that needs 30 s for a run, a node with no work of its own took 22 s.

## Cause
`Handover` waited up to 22 s for every open upload, also for one that the node had only passed on. Seed 192 itself was not traced, and its history has changed since.

## Fix
It waits 10 s for those, or as long as it has work of its own. Then their clients get 503.

## Test
`SchedulingRulesTest.aStoppingNodeLetsTheClientOfASlowPeerGoAndWaitsForAQuickOne`.

## Cost
Such a client sends its upload again, and what the peer has read of it is lost.

## Review

`Handover` was read, and the test fails with 22 s in place of 10 s. A real node was stopped three times during 24 uploads, while a peer was paused. It left within 3 s, no acknowledged run was lost, and all verdicts were right.
But no upload waited long for the peer, so real nodes did not try the 10 s.
