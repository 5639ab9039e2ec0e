Throwaway code for [the third round](../../pruning.md#the-third-round-after-the-solver) of switching rules off. `results.tsv` has each pair of answers.

Apply `switches.patch`, put `Switches.java` beside `RuleDriver.java`, and build. Then, with a JDK 25:

    mkdir lost; java -Dcap=60000 -cp "$(CUTCHECK_PRINT=jar ./cutcheck)" WithoutRules.java LABEL RUN SUITE...

A question is cancelled once it has taken `cap` milliseconds more than with all rules. A rule that has lost a verdict gets a file in `lost`, and is mostly not tried again.

The suites here were written to need `lockstep`, `boxes`, `weaken` or annealing. `chains.toml` and `edges.toml` are for the simulators of the solver's prototype.
`ring.toml` is for the run of `ManyCasesTest`, with 1,000 keys and 20,000 writes.
