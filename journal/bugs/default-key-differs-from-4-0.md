# A failure's default key differs from 4.0's

**Found by** an independent test of the quicker joins, once in about 340 failures.

**How it showed.** A `possibly` over four messages held in both versions, with one witness. Its key was "an event changing c", and is now "an event".

**Cause.** By reading: the witness's minimizer ran out of steps in 4.0. It [now ends](../work-in-vain.md), so the key comes from the tipping event.

**Fix.** None: the new reason is the right one. The changelog lists it with the other keys that change. The gate was not run on it.

**Test.** None.

**Cost.** A known bug of such a question may fail the gate once as new.
