# `submit` printed the verdict of other logs that had taken its run's name

## How it showed

A tester of the clients found it, on real nodes. Between the upload and the read of its report, the run was deleted and other logs got its name. `submit --wait` printed their `never_held`, and exited with 0.

## Cause

The report was asked for by name alone.

## Fix

An acknowledgement and a report both name the stored run's hash, in the header `Cutcheck-Run-Sha256`. If they differ, `submit` says so and exits with 4. Beside a node of an older version nothing is compared.

## Test

`BatchGateTest.submitDoesNotTakeTheReportOfOtherLogsThatHaveGotTheName`, for a first and a repeated upload. Both failed without the fix.

## Cost

The header, a field in the receipt between nodes, and one more read of the catalog for each report (not measured). The same logs in another tar count as others, if the run was deleted in between.

## Review

Somebody else ran the first case again, and it no longer shows. Sound use was run on three real nodes, one of them 2.0: the same logs in another tar, `--proofs`, an older client, and two submits of the same 120 runs while a node was killed. No report was refused. With a 1.0 node as the third, submits through an upgraded node worked; those sent to the 1.0 node failed, at least one because it does not know the names of versions. The test was not run without the fix.
