# Transactions were taken for one register

**Found by** an independent test of the Jepsen importer.

**How it showed.** Jepsen's long-fork workload, whose functions are `:read` and `:write`, failed as `cas-register`.

**Cause.** The workload was chosen by the functions' names, and keys were split off before it was known.

**Fix.** Lists of steps are transactions, whatever their function. That is settled before keys are looked for.

**Test.** `ImportJepsenTest` has such a history, healthy and faulty.

**Cost.** Nothing.
