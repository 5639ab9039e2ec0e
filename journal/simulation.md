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

## What the models find in 3.0

These tests were compiled against a69feb80's jar, with its `Recount`. `Client` lost four things that 3.0's commands lack, among them a call's prefixes, and `UnequalNodesTest` lost the case that needs a new field.

| test and trigger | on 3.0 |
| --- | --- |
| `GateModelTest`, unchanged | the gate passes where the model fails, at seed 1. Three more of its five cases fail, and the fifth had not ended after a minute |
| `CommandHistoriesTest`, prefixes | fails at seed 0, where a team checks a foreign run. At seed 2 it deletes one |
| the same without prefixes, shared runs | a batch cancels a job that another wants at seed 4, and a deletion leaves no rejection at seed 0 |
| the same, expiry | a deleted expired run keeps its verdicts at seed 24 |
| `OverlappingOrdersTest`, a deleted batch with pinned runs | rows outlive their batch at seed 5 |
| `UnequalNodesTest` | its seeded case fails at the first step, and so do two fixed ones |

To get past seed 0, a copy of the test printed each seed's first difference. A seed stops there, so one bug can hide another.

Not shown: that a history finds [the expired run in another tar](bugs/resent-expired-run-is-taken-for-other-logs.md), since none sends the same logs in two tars, or [the late calls](bugs/late-batch-calls-undo-later-ones.md). Fixed cases cover both. [The pinned name](bugs/pinned-run-blocks-new-batch.md) is chosen outside the catalog. No history mixes overlapping orders or unequal nodes with expiry, shared runs or prefixes.
