# Instances that differed only in a list were merged without a warning

## How it showed

A tester of the clients suspected it, and another showed it, on the real programs. Two containers had one service, host and pid, and different `process.command_args`. They became one process, and nothing warned of it.

## Cause

The decoders dropped lists before resources were compared.

## Fix

A resource keeps its lists, maps and bytes, as text. As for any merge, the warning is the import's, and a check of the run does not repeat it.

## Test

`OtlpImporterTest.instancesThatAreMergedIntoOneProcessEarnAWarning`, for JSON. That fails without the fix. The tester's case no longer shows the bug.

## Cost

One instance with such a resource that exports both JSON and protobuf is taken for two, and warned of.

## Review

On the real programs the first case no longer shows the bug. The test fails on the code before the fix, and no older test was weakened.
The protobuf decoder's change was only read. By reading, an instance id, host or pid that is a list or bytes now also enters the process's name, spelled differently for JSON and protobuf.
