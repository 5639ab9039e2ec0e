# `import jepsen` ignored a completion's value

**Found by** an independent test of the Jepsen importer.

**How it showed.** A write invoked with `[1 nil]` and acknowledged as `[1 5]` was taken to write nil, so its loss passed.

**Cause.** The completion counted only if the whole invoked value was nil and the call was ok, and keys were split off afterwards.

**Fix.** `CallValues` settles each value after the key is split off: a completion may fill in nils, and must otherwise agree. The same holds for `:key`, and for a transaction's steps. A write that timed out before it showed its value is a doubt. A keyword in the place of a failed call's value is an error, as early Jepsen logs have it.

**Test.** `ImportJepsenTest` has late values, with keys and with timeouts, and each contradiction.

**Cost.** A history whose completions contradict their invocations is refused.
