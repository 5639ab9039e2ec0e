# isolation-suite-passes-skipped-version

## Who found it

An independent test of the shipped suites.

## How it showed

Two transactions read version 0 of a key and wrote versions 1 and 3. `suites/isolation.toml` called that strictly serializable. Two clients that committed one version under one id passed too.

## Cause

An edge went only to the version that is greater by one, so each gap cut the graph. `only_one_writer_a_version` told writers apart by their ids. The cookbook had the same edges.

## Fix

Each level asks for a cycle among neighbouring versions, as before, or, if the run skips a version, among all pairs of versions. An edge to a later version stands for a path through the writers between, so it adds no cycle. `iso_step` widens "neighbouring", and changes only the cost. The engine no longer lists the edges of an alternative whose other conditions are never true, so a run without gaps doesn't pay for all pairs.

New `only_*` questions ask that ids are unique and that each commit has a beginning.

Tried on 20,000 transactions with hot keys, and dropped: all pairs always (`incomplete`, also without gaps); an edge to the `min` of the later versions, or only where `not any` has the next one (no answer in 12 s). A question that fails on any gap would have refused each database that rolls back.

## Test

`SimulatedSuitesTest.isolation`: a seeded database with seven planted bugs and four ways to number versions, against a search for an order of the commits, which uses no graph. It fails on the old suite, with misses. Three new fixtures are in `fails_on`.

## Cost

On those 20,000 transactions without gaps, a level takes 4 million more steps (19 instead of 15 for snapshot isolation). With gaps the edges grow with the square of a key's versions: 5,000 transactions were decided, and 20,000 were `incomplete`. With `iso_step = 2`, which covered that run's gaps, serializability was decided in 89 million steps.
