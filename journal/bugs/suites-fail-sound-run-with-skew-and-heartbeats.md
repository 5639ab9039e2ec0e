# Two suites fail a sound run whose heartbeats are more frequent than its skew

## Who found it

An independent test of the fixes. It came with be617052.

## How it showed

Clients that are logged alone greet each other every 50 ms, and the run is checked with `--skew 100`. `register_clients_are_ordered` and `strict_clients_are_ordered` fail, and ask for the `--skew` that was given.

## Cause

The language can't ask for the `skew`, so the suites infer one from order that no message explains. Frequent messages explain it all.

## Fix

Open. The language would have to show the `skew`. [The fix that caused it](isolation-suite-passes-unordered-clients.md) stays, since its false pass was worse.

## Test

`open-bugs/suites-fail-sound-run-with-skew-and-heartbeats`, which is expected to fail.

## Cost

None.
