# From 12 machines to 1,000

**Problem.** A whole night in ten minutes, with no byte through a central node. The figures are in
[docs/performance.md](earlier-figures.md); this is what the climb taught us. It cost 33 core-hours up to 200 machines,
fault tests included, and 311 for the one night on 1,000, of which 185 went on starting the machines.

## How to feed it

| option | |
| --- | --- |
| separate machines that upload | the true picture, but 1,000 machines were all that could be had |
| generate each run when it is due | 1.2 s a run, nearly as much as checking it: it would measure the generator |
| generate ahead on each machine, and upload to three others | chosen; the clients' 0.25 to 0.5 s a run counts against us |

## What we found

- **Cold ciphers.** On the first 12 machines the first uploads took 22 s. AES-GCM ran without the processor's instructions
  until the optimising compiler reached it, which our own launcher delayed. See [scheduling](scheduling.md).
- **A heap full of garbage.** The same nodes spent 9% of their CPU collecting and grew to 2.7 GB. When I then started a generator
  beside each, all twelve died without a word, presumably by the kernel's hand. Nodes now use another collector, and about half
  the memory; see [one-core](one-core.md).
- **I expected the keepers to be the limit at 1,000**, after the reconnection storms on one machine. They were not: all nodes
  became ready within a minute of their start, and each keeper had used 30 to 45 s of CPU by the end. We did not kill a keeper at this size.
- **A node with bad links evicts sound holders.** Seventeen machines lost links to many peers. Repair trusts its own view, so
  one of them, unable to reach any of a run's holders, recruited three new ones. The trace was never at risk, as a holder is replaced only
  by one that has confirmed it. But the report had been added meanwhile, stayed behind on the old holders, and was computed again;
  reads get 503 in that time. That happened to one run of 20,000, and there were 800 changes of holders in all.
- **`/v1/cluster` asked every node**, and took 13 s at 1,000 with those links down.

Both were mended afterwards, and have not run on 1,000 machines since.

## Who may replace a holder

| option | |
| --- | --- |
| never replace a member | a node with a session and a dead port would keep its runs at two copies for good |
| wait longer before replacing one | the links were down all night; and a full disk would wait too |
| only holders may repair | a holder's links break as well |
| **a second node repeats the call** | chosen (`Inquiry`). If it gets through, the holder counts as sound, so the run is also known to be whole |

A holder that answers with a refusal, and one whose session has ended, need no witness, so those repairs take the calls that they
took before. Two nodes can be on the same wrong side of a partition, so silent holders also stay while they may have a file's only copy.
The price: an owner that can't reach two holders no longer gets new ones. It tries for 30 s, and passes the job to another holder.

The report that stayed behind was a second bug, which a witness only makes rarer. Repair checked the run's version, which a
report doesn't change.

| option | |
| --- | --- |
| each report raises the run's version | all writers of one run would fail each other |
| replace one holder at a time, as Raft does | the report survives, but for a while on one holder |
| check the version of each of the run's checks | misses a check that is new |
| **each report raises a counter, which only repair checks** | chosen (`Runs.move`): one more operation in a transaction that is made anyway |

## Asking 1,000 nodes in two seconds

A deadline alone would leave most of them unheard, as one core can't make 1,000 TLS connections in that time. Statuses kept in the
catalog would cost writes all day, and be stale when it matters. So 32 delegates ask 31 each, and the unheard are asked again through
other nodes (`Survey`). With 300 nodes in one process on 8 cores, without TLS, the answer took 0.1 to 0.2 s. With 17 of them
hanging it took 1.72 to 1.76 s in six tries, and exactly those 17 were unheard. Like every call it first waits for the catalog, which
during an election is seconds more.

`under_replicated` could read 0 when the node that knew better was silent, or when all of a run's holders were gone and nobody was
left to miss it. It is now at least 1 while a node is unheard, and the copies on the disks are held against the catalog's count of runs.

## On the new catalog

[A thousand nodes](thousand-nodes.md) has the same climb for 3.0.
