# A reason was quadratic in the keys that one event changes

## How it showed

A crash that emptied a map of 300,000 keys left its failure without a verdict after 150 s.

## Cause

`TippingEvent` added a fact for every changed key, and `LeadUpSearch` scanned all facts for each.

## Fix

At most 256 changed keys of a map become facts, and facts are grouped in one pass.

## Test

`UnmeteredWorkTest.theReasonWhenOneEventEmptiesALargeMap`.

## Cost

Of more changed keys than that, a reason chooses among the first.

## Review

An event with 20,000 messages, a run with 200,000 duplicates, and three other questions about an emptied map each had their verdict within 3 s.
