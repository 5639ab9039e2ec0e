# `verify` believed a forged overflow

**Who found it.** An independent test of the checker.

**How it showed.** A failed `not linearizable` was edited to `invalid`, with the message of an overflow, and `verify` exited with 0.

**Cause.** It believed that sentence of any model that calculates. It also let any `invalid` pass when the checker ran out of steps.

**Fix.** The engine decides such a question again. If that gives a verdict, the report is refused, and if it gives none, the exit code is 3.

**Test.** `VerifyTrustTest`, with a forged overflow and a true one.

**Cost.** One more decision for each such `invalid`.
