# With one of three keepers gone, the reboot of another stops the cluster

## Who found it

An independent test of recovery.

## How it showed

One keeper's machine was lost, and another was rebooted. Reads still failed 160 s later.

## Cause

A rebooted keeper waits for both others, since its disk may be old.

## Fix

**None is possible with three keepers.** A is silent, B has rebooted, and C has run all along. Two histories lead there:

1. A is dead, and B has only rebooted.
2. A was only cut off. Then C was cut off instead, and A and B acknowledged a write. A died, and B was rebooted from a snapshot from just before that write.

B's disk and all that C has seen are the same in both. So if they serve in the first, they deny an acknowledged write in the second. Only a mark outside B's disk that outlasts a reboot could tell, and a node has none.

The second history can be ruled out: while A is away, B and C could vote it out, or B could promise to serve with A only on C's word. But then A and B stop when C fails, though only one machine is down and none has rebooted.
That moves the stop to a fault that the cluster bears today, so it was not built.

Five keepers bear both faults. The log names the way out: to start a machine of the lost one's name with an empty folder.

## Test

It is beyond [the fault model](../../docs/promises.md#the-fault-model). `FaultModelTest.aRebootBesideALostKeeperStopsTheClusterUntilThatOnesNameAnswers` shows the stop, and the way out.

## Cost

None.
