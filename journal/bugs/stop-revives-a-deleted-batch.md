# Stopping a deleted batch made a new, stopped one

## Who found it

An independent test saw it once.

## How it showed

If pins had kept runs, the stop made a batch that could never be whole.

## Cause

`StopBatch` opened whatever row had the name.

## Fix

A deleted batch is not found.

## Test

`SharedRunsTest.stoppingADeletedBatchMakesNoNewOne`.

## Cost

None.
