# A read mixed a deleted run with its successor

## How it showed

A name passed to other logs between the read of its run and that of its check. With `proofs=true` the node proved one run's verdict on the other's logs, raised the alarm, and answered without a proof.

## Cause

Nothing tied the two reads together.

## Fix

Reports, diagrams, diagnoses and a run's description read the run again after its checks (`RunTable.isStill`). If its nonce has changed the answer is 404, which was true at some moment of the call.

## Test

`ReportReaderTest` gives the name to another run between the two reads.

## Cost

One more read of the catalog for each (not measured).

## Review

With five real nodes, one name passed 164 times between two runs with opposite verdicts, while two other nodes read it with proofs. None of 2,510 reports mixed them, and there was no alarm.
