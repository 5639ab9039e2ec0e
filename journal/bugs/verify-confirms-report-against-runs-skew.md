# `verify` confirmed a pass under a tighter skew than the run's own

**Who found it.** An independent test of the known issues.

**How it showed.** Without `--suite`, a report of `check --skew 0` was "confirmed in full" on a run that fails under its manifest's 50. The skew was not mentioned.

**Cause.** Each verdict's own skew, `unset` and `expect` were taken on trust, in silence.

**Fix.** `Assumptions` names them. A pass under another skew than the stated one is decided again under that, and exits with 3 if it fails there. It is no refusal, since the verdict is true as it stands.
Calling every such verdict "in part" was the other choice. But that still exits with 0 on the hidden failure, and fails `--strict` where nothing is hidden.
An independent test of the fix hid a failure as an `invalid` under a skew that contradicts the logs, so that is decided again too.

**Test.** `VerifyTrustTest`.

**Cost.** One more decision for each such pass. Whoever meant the other skew repeats `--skew`, which no longer needs `--suite`.
