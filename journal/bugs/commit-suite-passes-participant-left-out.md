# `two-phase-commit.toml` passed a commit that left out a participant

**Found by** an independent test of the shipped suites.

**How it showed.** A bank logged the transaction as active, was never asked to prepare, and lost its writes.

**Cause.** Once there was any request to prepare, only those who got one took part.

**Fix.** So does whoever has had the transaction in its map, or was told of it by a coordinator before the decision.

**Test.** The fixtures `commit-leaves-one-out` and `commit-forgets-whom-it-told`.

**Cost.** A participant that has only read must log its outcome, as the suite's header always said.
