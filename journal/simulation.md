# Testing the cluster's rules in virtual time

**The problem.** 1.0 read the clock in 24 files, slept in 16 and made threads in 13. Its rules for repair and clean-up could be tested
only with real processes, at many seconds a history, so few histories were ever tried.

| option | |
| --- | --- |
| Rewrite the rules as state machines that return effects | The usual way, but a rewrite of code that had passed the audit, into a form that is harder to read |
| Real threads that pass a baton | Every lock, queue and future would need a simulated twin |
| **Virtual threads with a seeded scheduler** | The blocking code stays as it is, and the JDK's locks and queues work unchanged. Only waits with a time limit go through `Clock.await` |

Only the last was built. Its price is one constructor of the JDK that is not public, which tests open with `--add-opens`. The product
does not use it.

A history of five nodes and several minutes takes 8 to 19 ms. [catalog-recovery](catalog-recovery.md) lists what the first ones found.
Disks are Jimfs. Neither it nor memoryfilesystem, which was tried first, can sync a folder, and neither forgets unsynced writes, so a
loss of power is still left to the audit.

The first simulated network dropped a request on a cut link for good. Repair then waited ten minutes for a peer that answered every
probe, which TCP would not allow. The network now retransmits.

Three bugs were planted to see that the histories can fail. Destroying files without setting them aside failed at the first seed, and reusing
a key in the bucket at the sixth. A drain that raises no fence passed 300 histories, because no upload stalled for long enough, so that has a test of its own.
