# Two suites fail a sound run whose heartbeats are more frequent than its skew

## Who found it

An independent test of the fixes. It came with be617052.

## How it showed

Clients that are logged alone greet each other every 50 ms, and the run is checked with `--skew 100`. `register_clients_are_ordered` and `strict_clients_are_ordered` fail, and ask for the `--skew` that was given.

## Cause

The language could not ask for the `skew`, so the suites inferred one from order that no message explains. Frequent messages explain it all.

## Fix

Both ask `timed`, and the inference is gone.

## Test

`SharedSuitesTest.heartbeatsDoNotHideTheSkew`.

## Cost

A `skew` counts even if the operations have no `ts`. Such a run still fails if its clients exchange no messages, and earns a warning if it has no `ts` at all.
