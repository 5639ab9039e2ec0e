# `register.toml` passed two winners of one swap

**Found by** an independent test of the shipped suites.

**How it showed.** Two compare-and-sets from 5 to 6 both got `ok`, and all questions passed.

**Cause.** Each was read as an `ensure`, which may have found its own value. That is right only for a store whose one answer is the value afterwards.

**Fix.** Such an answer is a `swap`, unless `reg_only_values` is set. It is a parameter of its own because the language can't ask whether a list is empty. The cookbook has no swap, and the Jepsen suite used `swap` already.

**Test.** The fixture `register-two-winning-swaps`, and `RetrySimulator`'s `MISSES_A_MISMATCH`. That simulator's oracle had the same lax reading.

**Cost.** A store that answers only with values must say so.
