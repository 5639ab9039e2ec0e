# A stale read passed on the logs of clients that nothing ordered

## Who found it

An independent test of the shipped suites.

## How it showed

Without `--skew`, a read that was five seconds stale was strictly serializable. In `register.toml`, one message from a third client did the same.

## Cause

`isolation.toml` had no question for that premise, and `register_clients_are_ordered` was content with any ordered pair.

## Fix

Both that question and the new `strict_clients_are_ordered` ask it of each two clients that share a key. One message between those two still satisfies them, and a query of one's own has no such guard.

## Test

`SharedSuitesTest.oneOrderedPairDoesNotVouchForOtherClients` and `strictSerializabilityNeedsOrderedClients`.

## Cost

Whoever picks `--only strict_serializability` must write `'strict_*'` to get the guard. Two clients whose whole logs lie within the `skew` of each other fail it.
