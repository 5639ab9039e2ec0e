# `submit --runs 200` passed with 10 runs if its batch was deleted under it

## Who found it

An independent test of the gate.

## How it showed

The repeated upload made a new batch with no size, and the gate passed.

## Cause

The size was declared once, before the uploads.

## Fix

`BatchGate` declares it again if the batch has none, and exits with 4 if the batch is judged without it even so.

## Test

`WholeAnswersTest.aBatchThatIsDeletedUnderItsUploadsKeepsItsSize`, which fails on 3.0.

## Cost

One more call, for a gate that has a size and no line.
