# The first upgraded node of a large cluster stored no suite

## How it showed

In a review, in the simulation. Among more than twelve nodes that lack the call, as those of 1.0 do, the first upgraded node answered 503 to a new suite.

## Cause

`ManifestReplicator.replicate` asked six peers, twice, for a second copy of the suites. It took all that it had not asked for able to store one.

## Fix

It goes through the peers until it has its copies. Only real failures count towards the six.

## Test

`SpreadTest.theFirstUpgradedNodeOfManyStoresASuite`.

## Cost

While it is the only upgraded node, one short call to each member for each new suite; not measured.

## Review

Only its test was run, in simulation, with `-Dseed=7700`, and passed. It was not tried on real nodes, nor without the fix.
