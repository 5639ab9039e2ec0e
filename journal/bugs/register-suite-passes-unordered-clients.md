# The logs of a register's clients alone passed without a `skew`

## Who found it

A review of the earlier fixes.

## How it showed

A read long after another client's write returned the old value, and `register_in_some_schedule` passed.

## Cause

Nothing ordered the clients, and no question asked for that.

## Fix

`register_clients_are_ordered` fails if one client reads a key that another writes, and neither messages nor a `skew` order any two clients.

## Test

`SharedSuitesTest.clientsThatNothingOrdersDoNotPass`, which failed first.

## Cost

Two or three seconds on 300,000 events. A query of one's own with `linearizable` gets no such guard.
