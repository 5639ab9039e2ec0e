# The Python client took an answer that was cut in its headers for an empty one

## Who found it

An independent test of the clients, on real nodes.

## How it showed

`upload` and `report` raised `AttributeError` and `TypeError`, and `batch_summary` returned `None`.

## Cause

`http.client` takes the end of the stream for the end of the headers, and an empty body was read as `null`. The Java client read it as `{}`.

## Fix

In both clients a success whose body is empty or cut short is a failed attempt, unless it is 204.

## Test

`test_an_answer_that_is_cut_short_is_asked_for_again`, and `RetryingSenderTest.anEmptyAnswerIsAFailedAttempt`. Both fail without the fix.

## Cost

None.
