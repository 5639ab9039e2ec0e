# `cluster up` ignored or dropped the nodes' flags

## Who found it

An independent test of the operator's tools.

## How it showed

`cluster up -- --retention 90d` on a running cluster exited 0, and runs went by the old retention. A plain `up` after a stop went back to the default.

## Cause

Running nodes were never compared with their new commands, and flags were not kept.

## Fix

`cluster.json` keeps the flags, and each stays until it is given anew. Other flags for a running cluster are refused.

## Test

`ClusterCommandTest.flagsReachEveryNodeOrAreRefusedAndOutlastARestart`.

## Cost

To drop a flag, delete it from `flags` in that file.
