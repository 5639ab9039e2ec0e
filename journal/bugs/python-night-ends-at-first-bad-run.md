# The manual's night in Python ended at its first bad run

## Who found it

An independent test of the logging libraries.

## How it showed

`upload(wait=False)` raised for a run that lacked an event, so the later runs were never sent.

## Cause

A node rejects at once what the files' names show, and the client passed that on.

## Fix

Without `wait`, an upload whose batch has the rejection warns and returns. `report` raises the error.

## Test

`test_client.py`: `test_a_night_goes_on_past_runs_that_are_rejected_at_once`.

## Cost

A program that caught that exception sees a warning instead. Without a batch it is still raised.
