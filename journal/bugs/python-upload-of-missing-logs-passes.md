# A batch never heard of a run whose folder was missing

## Who found it

An independent test of the clients and connectors.

## How it showed

`Client.upload` raised `FileNotFoundError`, and the night's gate passed. `submit --batch B missing` did the same.

## Cause

Only a failure to pack a folder was reported to the batch.

## Fix

Both clients report any failure to open the logs, so the batch has a rejection.

## Test

`python/tests/test_client.py`; `ManyRunsTest.aBatchHearsOfARunThatIsMissing`.

## Cost

A mistyped path in `submit --batch` leaves a rejection, which must be mended or deleted.
