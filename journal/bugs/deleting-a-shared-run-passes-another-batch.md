# Deleting a failing run that two batches shared made both pass

## Who found it

An independent test saw it once.

## How it showed

After `delete run`, a batch that declared no size had neither the failure nor a trace of it.

## Cause

The call names no batch, and was taken to speak for all.

## Fix

It speaks only for a batch that has the run to itself, and that the token may change. Any other in which the run had not passed gets a rejection, unless it is then short of its declared size.

## Test

`SharedRunsTest.deletingASharedRunMakesNoBatchPassUntilItIsReplaced`, and the model of `CommandHistoriesTest`.

## Cost

The deleter's own batch gets the rejection too, until a run of that name comes.
