# `raft.toml` passed a stale entry beside a compaction

**Found by** an independent test of the shipped suites.

**How it showed.** A follower applied its own stale entry. The leader compacted after its last message, and counted as the source of a snapshot.

**Cause.** The source only had to be not after the installation.

**Fix.** If the replicas log their messages, one that was sent from then on must have reached the follower. `before` alone would not do, since a skew satisfies it without a message. The cookbook's recipe has the same change.

**Test.** The fixture `raft-snapshot-never-sent`, for the suite and the recipe.

**Cost.** A system that logs other messages must log that of a snapshot too.
