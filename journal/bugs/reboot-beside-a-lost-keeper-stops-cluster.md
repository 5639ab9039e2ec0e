# With one of three keepers gone, the reboot of another stops the cluster

## Who found it

An independent test of recovery.

## How it showed

One keeper's machine was lost, and another was rebooted. Reads still failed 160 s later.

## Cause

A rebooted keeper waits for both others, since its disk may be old.

## Fix

**Open.** Let A and B acknowledge a write that C lacks. Then A is lost, and B returns with an older disk. B and C see just what they would after a plain reboot with no such write, so if they serve in the one case, they lose
the write in the other. Five keepers bear both faults. The log now names the way out: to start a machine of the lost one's name with an empty folder.

## Test

None passes while it is open.

## Cost

None.
