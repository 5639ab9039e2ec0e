# A stale read passed on the logs of clients that nothing ordered

## Who found it

An independent test of the shipped suites.

## How it showed

Without `--skew`, a read that was five seconds stale was strictly serializable. In `register.toml`, one message from a third client did the same.

## Cause

`isolation.toml` had no question for that premise, and `register_clients_are_ordered` was content with any ordered pair.

## Fix

Both that question and the new `strict_clients_are_ordered` ask it of each two clients that share a key.

One early message between those two still satisfied them. Now they also fail, unless a `skew` is seen to order some events,

- if the versions put one transaction directly before another, and its beginning does not precede the other's commit;
- if a register's value is read, and its write's call does not precede that answer;
- if one client writes a register and another reads it, and neither call precedes anything that the other does.

[Registers keep a gap](register-suite-passes-clients-that-meet-twice.md). By reading, so does a chain of transactions of which messages order each two neighbours, but not its ends. A query of one's own has no such guard.

## Test

`SharedSuitesTest.oneOrderedPairDoesNotVouchForOtherClients`, `anEarlyMessageDoesNotOrderWhatFollows` and `strictSerializabilityNeedsOrderedClients`.

## Cost

Whoever picks `--only strict_serializability` must write `'strict_*'` to get the guard. Two clients whose whole logs lie within the `skew` of each other fail it.
The language can't ask for the `skew`, so it is sought at each process's first eight events and its middle one. One that adds no order there counts as none.
