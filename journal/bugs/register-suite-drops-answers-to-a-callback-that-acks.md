# The register suite dropped answers to a callback that acknowledged them

**Found by** an independent test of the suites' fixes, which had caused it.

**How it showed.** `register.toml` passed a get that found a value which nobody wrote. The answer went to a callback, which acknowledged it under the same id.

**Cause.** Whoever had sent any message with that id counted as a proxy, even after the answer.

**Fix.** That message must precede the answer (7ea12bcea).

**Test.** None in the repository. The tester's script passes.

**Cost.** Such a log fails the premise, even if the store is right.
