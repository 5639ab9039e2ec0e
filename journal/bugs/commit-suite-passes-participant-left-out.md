# `two-phase-commit.toml` passed a commit that left out a participant

**Found by** an independent test of the shipped suites.

**How it showed.** A bank logged the transaction as active, was never asked to prepare, and lost its writes.

**Cause.** Once there was any request to prepare, only those who got one took part.

**Fix.** So does whoever has had the transaction in its map, or was told of it by a coordinator before the decision. The first is a question of its own, `tpc_commit_leaves_nobody_out`: as a fourth clause of the old one, it was no longer answered by a join, and was `incomplete` on 10,000 transactions.

**Test.** The fixtures `commit-leaves-one-out` and `commit-forgets-whom-it-told`.

**Cost.** A participant that has only read must log its outcome, as the suite's header always said.
