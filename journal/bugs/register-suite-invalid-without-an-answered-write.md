# `register.toml` is invalid where no write has an answer

This bug is open.

**Found by** an independent test of the shipped suites.

**How it shows.** A healthy run in which a delete timed out, and no write was acknowledged, exits 2.

**Cause.** The language keeps its rule of unique values for just that case.

**What was tried.** bac423380 deleted the rule from the engine, the checker and the reference, and the run passed. But the contract's section on histories keeps that rule, and its reference fuzzer then disagreed on 46 of 5,000 cases. So that was undone.
What is left is to change the contract, or to have the suite list an answered write under a key that nobody uses, as the Jepsen importer does. That needs an answer in the run, and would hide the warning that no write is acknowledged.

**Test.** `open-bugs/register-suite-invalid-without-an-answered-write`, which is expected to fail.
