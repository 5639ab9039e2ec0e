# Closing a Python log twice raised `ValueError`

## Who found it

An independent test of the clients and connectors.

## How it showed

After `with run.process("a"):`, the run was never sealed.

## Cause

`close` entered the closed file as a context.

## Fix

It closes the file without entering it.

## Test

`test_a_log_may_be_closed_before_its_run`.

## Cost

None.
