# A count over each event's history was quadratic, outside the budget

## How it showed

63 s on 100,000 events, with a budget of 0.

## Cause

For a history with a fixed end, `EventLoop` added a constant once for each state, and charged once for the stretch.

## Fix

It adds the product once. `Accumulator.addFrom` charges for the members that add no interval.

## Test

`UnmeteredWorkTest.aCountOverEachEventsHistory`.

## Cost

A few more steps are counted.

## Review

Seven nests of histories, events and messages, on 400,000 events, each ended within 6 s under a budget of 0.
