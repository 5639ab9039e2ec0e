# The Raft suite passed a stale entry behind a relay

**Found by** an independent test of the suites' fixes.

**How it showed.** `raft.toml` passed the fixture `raft-snapshot-never-sent` once its one message went through a proxy.

**Cause.** Only messages straight from one replica to another showed that messages are logged. Without them, a snapshot needed none.

**Fix.** Any message to a replica shows it (7ea12bcea).

**Test.** None in the repository. The tester's script passes.

**Cost.** Replicas that log any message which they receive must log that of a snapshot.
