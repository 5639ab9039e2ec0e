# `verify` accepted an `invalid` under a forged skew

**Who found it.** An independent test of the fix of [verify-confirms-report-against-runs-skew](verify-confirms-report-against-runs-skew.md).

**How it showed.** A failure was replaced by an `invalid` with a skew that contradicts the logs, and `verify` exited with 0.

**Cause.** Only decided verdicts were held against the stated skew. Beside that, an objection to a verdict counted only if it was otherwise confirmed in full.

**Fix.** Every final verdict is, and the graver of finding and objection counts.

**Test.** `VerifyTrustTest.norDoesAnInvalidUnderASkewThatContradictsTheLogs`.

**Cost.** None.
