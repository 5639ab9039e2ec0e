# A stale read passes between clients that meet before and after it

## Who found it

A developer, while [mending the premise](isolation-suite-passes-unordered-clients.md).

## How it showed

Only the clients are logged, there is no `skew`, and `register_in_every_schedule` is left out. The clients exchange messages before and after their requests. One misses the other's write, and none ever reads a value that the logged messages can't have brought. `register_clients_are_ordered` passes.

## Cause

For a write that is missed, the question looks only at requests of which the other client never hears.

## Fix

The premise is asked of each operation. Unless the question is `timed`, a request on a key that another client uses must be answered by another process.
Comparing each read with each write was [incomplete on healthy runs](register-premise-incomplete-on-large-run.md) of 20,000 operations.

The isolation suite had the same gap, in a chain of transactions of which messages order each two neighbours. Now every transaction must have a round trip
to another process, unless messages put each two dependent commits in their order, which carries along a chain.

## Test

The fixtures `register-clients-meet-twice`, `txns-chain-of-clients` and `txns-late-commit-between-clients`. `RegisterSimulator` and `IsolationSimulator` now also play runs without the server's log:
whatever is broken in real time must fail without a `skew` too.

## Cost

Clients that are logged alone and take turns by messages now need a `skew` for `register.toml`.
