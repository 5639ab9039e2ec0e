# An order outlived its batch, and left a row that stopped all expiry

## Who found it

An independent test of the core, on real nodes.

## How it showed

The pinned runs of a deleted batch were being checked, while a client uploaded to that name, deleted it, and uploaded again. That run could never be deleted. Once it was due to expire, nothing else expired, and no large order ended.

## Cause

`BatchTable.open` replaced a deleted batch's row under an open order. That order found the new batch by its name, and its end cleared the marks of the later deletion, which then dropped the batch around a new member.

`WorkOff` did all kinds of work in one atomic step, oldest row first, so one row undid them all.

## Fix

- A batch stays the same until its order has ended, and an order acts only while its batch's row names it.
- Each kind of background work is a `Chore`, bounded in rows and in bytes read, and each row is its own transaction. One that fails goes into `FailedRows`: it is an alarm in `/v1/cluster`, is passed over, and is tried again after a minute.
- `StrayMembers` frees the runs that 3.0 has left so, once, when the last 3.0 node has gone.

## Test

`BadRowsTest` steps the orders by hand, so it needs no race, and damages single rows under expiry, orders and dealing out. `OverlappingOrdersTest` plays seeded calls between the steps of orders. Without the fix it finds the disagreeing rows at seed 5, and every case of `BadRowsTest` fails.

## Cost

What is sent to a deleted batch's name gets 503 while its pinned runs are being checked or cancelled. If the first thousand rows of one kind of work all fail, that kind rests.
