# shipped-suites-refuse-quiet-runs

## Who found it

An independent test of the shipped suites.

## How it showed

`deadlock-detector.toml` was `invalid` on a run with no abort, and `register.toml` exited 2 under `--strict` on one with no compare-and-set. The simulators showed the like in the suites for commitment, isolation, money and Raft.

## Cause

`unset` could declare a name but no value, and only by its default spelling.

## Fix

`unset` may name a parameter, which declares its strings as names and as values. Since such a declaration hides a wrong parameter, the suites have questions that fail on unknown words, and a missing map or field is `invalid` if the run has another that could be it.

A new key in a suite would have been refused by older nodes during an upgrade. They take `"$name"` for a variable that nobody reads.

## Test

`SimulatedSuitesTest` demands a decided verdict without warnings on each healthy run, and fails on the old suites. `QuietRunsTest` has the rules.

## Cost

A run that tests nothing still earns a warning or is refused: no leader, no answered request, no decision, no lock, or no transaction that begins after a commit. With string values and no compare-and-set, `old` must be declared as a string, as before.
