# A node that began alone acknowledged on one disk after the cluster had grown

## Who found it

An independent test of 3.0 on real processes.

## How it showed

With two of three nodes dead, a pin and a suite were acknowledged. A rebuild without that disk lacked them, and exited 0.

## Cause

The archive went by the leader's own `--copies`.

## Fix

The leader reads the terms from the rows before each block. One disk will do only if no node has promised more than one copy, or if it is the only member and the only holder.

## Test

`PromisedCopiesTest`.

## Cost

Such a node answers 503 while it is alone, as any other does.
