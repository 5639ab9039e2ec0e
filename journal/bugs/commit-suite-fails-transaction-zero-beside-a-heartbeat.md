# The commit suite failed transaction 0 beside a heartbeat

**Found by** an independent test of the suites' fixes, which had caused it.

**How it showed.** `two-phase-commit.toml` failed a healthy run, in which the coordinator sent a heartbeat to a bank that took no part in transaction 0.

**Cause.** A message without `txn` reads as one of transaction 0, so it seemed to tell the bank of that.

**Fix.** For transaction 0, the requests to prepare say who takes part, if there are any (7ea12bcea).

**Test.** None in the repository. The tester's script passes.

**Cost.** Transaction 0 is then read less strictly than the others.
