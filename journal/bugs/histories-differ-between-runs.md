# histories-differ-between-runs

## How it showed

A seed did not always give the same simulated history, so a test could pass once and fail the next time. Each history was played in two JVMs, and its last instant and random number
compared: 27 of 288 differed in `cluster/node`, and 1 of 979 in `cluster/store`.

## Cause

- Killing a node shut its executor down, which interrupts threads in the order of their hashes, which depend on all that the JVM has run before. That order went into the scheduler's choice of the next thread.
- A verdict's `stats` had the real time that it took. So a report's hash and size changed, and with its size the time to copy it.
- A catalog's id and a rejection's came from `UUID.randomUUID()`, and a bucket's scratch folder read the real clock. These were found by reading.

## Fix

`OrderedThreads` interrupts in the order of creation. A job's `Checker` and the scratch folder read the node's clock, and a `Catalog` takes its generator, which on a real node is a `SecureRandom`.

## Test

`RecoverySimulationTest.aSeedGivesTheSameHistoryInAnotherJvm`, on disks and in a bucket, and `SchedulingRulesTest.aSeedGivesTheSameNightInAnotherJvm`.
The first failed without the order of interrupts, the second with the real clock. The older `SimulatedClusterTest` repeats a history in which no node is killed and nothing is stored.

## Cost

None on a real node. A new catalog's id has the form of a UUID, without its version bits. All seeds with a node in them give other histories than before.

## Other seeds

After the fix, 1,363 histories (up to 10 of each test in `cluster/store` and `cluster/node`) ended alike in two JVMs with different identity hashes. No thread was woken from outside the simulation.

About 50,000 histories on other seeds, most of them short ones of the scheduler and the job tables, showed four faults. Two are [clean-up-fences-a-whole-shard](clean-up-fences-a-whole-shard.md)
and [lost-reply-keeps-verdict-from-manifest](lost-reply-keeps-verdict-from-manifest.md). The third is [stop-waits-for-a-slower-peer](stop-waits-for-a-slower-peer.md), in `SchedulingRulesTest`.
And once the node had only one job when it was to stop, so the test had nothing to show. It now uploads more until there are two.

## Review

Only its two tests were run, and passed. They were not tried without the fix.
