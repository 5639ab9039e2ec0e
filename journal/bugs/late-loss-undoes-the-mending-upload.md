# A late word of a loss undid the upload that had mended it

## Who found it

A review of the source.

## How it showed

On simulated nodes, on disks and in a bucket. `LoseFile` was held back, the run was uploaded again and acknowledged, and the command then made it `lost`.

## Cause

The command compared only the file's row, which a mending on the same replicas leaves as it was.

## Fix

It carries a position from before its sender looked, and yields if any of the file's runs was uploaded since.

## Test

`LostLogsTest.aLateWordOfALossUndoesNoUpload`, which failed before.

## Cost

Under a newer leader, a node of 3.0 can't declare logs lost. They stay 503 until it is upgraded.
