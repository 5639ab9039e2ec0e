# replicas-cut-off-stall-jobs

## How it showed

While a run's three replicas could not reach each other, its job went round them for ever, though two idle nodes reached all three.

## Cause

A job whose result could not be stored was passed only to another replica.

## Fix

A replica passes it to a worker that is none, chosen at random, and that one passes it back if it fails too (`OwnerSelector.ableToStore`).

## Test

`StrandedJobsTest.anOutsiderFinishesTheJobOfReplicasThatCannotReachEachOther`.

## Cost

The first attempt still tries for 30 s. The outsider has to fetch the run, also where another replica would have done.

## Review

The code was read, and `StrandedJobsTest` played on 25 other seeds. Nothing broke.
