# raft-suite-passes-without-log-term

## Who found it

An independent test of the fixes to the shipped suites.

## How it showed

A run with `log_hash` and no `log_term` passed `--strict`, though two replicas had different entries at one index of one term.

## Cause

To pass quiet runs, both maps were declared `unset`, and only `log_hash` was guarded. Log matching ranged over nothing.

## Fix

`raft_logs_are_whole` fails an entry that is in only one of the maps. The recipe `log_matching` fails an entry without a term.

## Test

`LOGS_NO_TERMS` in `SimulatedSuitesTest.raft`, the fixture `raft-without-terms`, and a disguised bug in `CookbookTest`.

## Cost

One more question.
