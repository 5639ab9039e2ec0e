# One counter that follows another

The sparse network was later replaced by [a flow along causes](deciding-less.md#counters).

**Problem.** "Gateways never acknowledge more than coordinators have committed" is a sum that is tight all through the run: its
slack is what happens to be on the wire. The [ceiling](sums.md) lets each process take its best state within a tick, which forgets more
than that slack. So it reached the bound at 77 to 99% of the ticks, and the windows, which overlap, contracted and solved the whole run
twice. Both workloads have such questions, and they were the costliest that are no joins: 0.5 to 1.2 s each, warm, and 500 MB of garbage.

The design's trial did two of them by hand, on a network with a node for each rise. It knew their names, followed one message, and
had a solver of its own, a greedy start and waves of pushes.

**What is built.** `SparseNetwork` is that network for any linear sum. Its nodes are the events that change the sum. A message
becomes an arc after its receipt is rounded forward to the next node, and its send back to the last. That is an order with fewer
constraints, so its flow is a proof, in the format that the checker had already. It needs no chain, which spares the checker its clocks.
If it does not refute the bound, the windows decide as before. It is tried where the ceiling reaches the bound at over a quarter
of the ticks, and at most a quarter of the events change the sum.

Milliseconds, warm, the median of five, old and new side by side on a busy machine:

| deciding + checking | `0a21eca` | with the sparse network | MB allocated in deciding |
| --- | --- | --- | --- |
| `acked_le_committed` | 489 + 43 | 57 + 40 | 439 to 37 |
| `credits_le_committed` | 828 + 287 | 502 + 82 | 565 to 146 |
| Tollgate's `q17` | 648 + 194 | 409 + 54 | 504 to 103 |

The last two include the timeline, about 130, as they were the first to need it, and `credits_le_committed` each shard's clocks.

## What was tried

- **Which events relay.** A commit goes to one leader and may be applied by the next, so a path can have two messages. At first every
  receipt that brought news of a fall was a node. For `acked_le_committed` that made 228,000 nodes, of which 73,000 weigh anything, since
  the replicas hear of every commit too. Now a relay is a *send*, towards a process where the sum rises, that has such news.
- **The solver.** Plain pseudoflow took 780, 250 and 2,100 ms on those three networks. Windows without carrying deficits forward took
  90, 80 and 630, nearly all of the last in the final repair. The sliding window that we had took 110, 140 and 120, so the trial's own
  solver was not needed. I had expected carrying to hurt here, as it does on a one-way pipeline.
- **Arcs into processes where the sum only falls** add 40% more arcs, and were no faster. They are left out.

## Smaller things

- A greedy schedule was walked once to find it, and again to write it down, which 1.0 did only on request. It is now kept as it is
  walked: `certain_outage` went from 137 + 280 to 150 + 58.
- The least skew, and then the order for each bound on skew, swept the run for the latest timestamp in each event's past. They share one sweep.
- **Inboxes.** `backpressure` asks about 512 sums, and each was spread into up to 512 step functions before any rule saw it. Arrays of the
  right size took only an eighth off that (345 to 304). `InboxCeiling` now reads the messages themselves: each is an interval of its
  destination's states, and a difference array adds them up, as in the design's trial. That is about 200, and 129 MB for 513. Two
  fifths of what is left is sorting the messages by destination.

## Second round

`SparseNetwork` is now `SparseSegments`, which only picks the nodes: [the network is built as the exact one is](sums.md#second-round-one-network-and-no-array-of-weights).

**The latest receipts.** A lease is mostly taken at the very event that receives it. So for a sum that at most one event in 128 changes, a network with
only the receipts of each rise and of the event before it is tried first. It needs no timeline and no pass over the messages. With the quick compiler,
deciding the yardstick's two questions about two leases went from about 70 ms each, beyond the timeline, to 8 and 5.

It also refutes `acked_le_committed` and `q17`, which change more often. But it fails on `credits_le_committed` and `q10`, and a failure costs a whole flow. So the limit stays at 128.

**Why `backpressure` took six times as long for twice the events.** It is a threshold, and no quadratic cost. `InboxCeiling` uses only what a sender has heard
directly from the destination. On a run of 4 million events, three of the 511 inboxes get a bound above 500 that way, and on one of 2 million none does. Each of the three is then decided by
elimination, which is a pass over the run in the engine and several in the checker: 1.4 s in all, for 0.33. A flow for those three was no faster. This is not mended.
