# One entry without a key turned all keys off

**Found by** an independent test of the Jepsen importer.

**How it showed.** One failed read of nil made a history of independent keys one register of pairs, which failed.

**Cause.** Keys were used only if every invocation had one, and otherwise dropped in silence.

**Fix.** `IndependentKeys` uses them if any call shows one. A call that bears on the verdict and has no key then refuses the history.

**Test.** `ImportJepsenTest` has the failed read, a read that is invoked with its bare key, and the refusals.

**Cost.** Nothing.
