# `--initial` passed a register that lost its first value

**Found by** an independent test of the Jepsen importer.

**How it showed.** With `--initial 7`, a first read of nil passed `--strict`.

**Cause.** A key that read nil first was taken to start as nil, for the sake of Knossos's histories.

**Fix.** `--initial` has no exception. [The rules that were tried](lost-first-value-passes.md) are in the earlier report.

**Test.** `ImportJepsenTest` has a lost 5 and a lost 0.

**Cost.** A test whose model says 0 of a register that starts empty must leave the option out.
