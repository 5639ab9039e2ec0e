# A stale read passes between clients that meet before and after it

## Who found it

A developer, while [mending the premise](isolation-suite-passes-unordered-clients.md).

## How it showed

Only the clients are logged, there is no `skew`, and `register_in_every_schedule` is left out. The clients exchange messages before and after their requests. One misses the other's write, and none ever reads a value that the logged messages can't have brought. `register_clients_are_ordered` passes.

## Cause

For a write that is missed, the question looks only at requests of which the other client never hears.

## Fix

Open. The question would have to compare each read with each write of its key, since values have no order. A form that paired them was [incomplete on healthy runs](register-premise-incomplete-on-large-run.md) of 20,000 operations, so it was not tried again. With a `skew`, the stale read is found.

## Test

`open-bugs/register-suite-passes-clients-that-meet-twice`, which is expected to fail.

## Cost

None.
