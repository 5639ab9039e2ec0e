# From 12 machines to 1,000

**Problem.** A whole night in ten minutes, with no byte through a central node. The figures are in
[docs/performance.md](../docs/performance.md); this is what the climb taught us. It cost 33 core-hours up to 200 machines,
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
  reads get 503 in that time. That happened to one run of 20,000, and there were 800 changes of holders in all. **Not fixed.** A
  holder that ZooKeeper counts as alive should be replaced only on the word of a second node.
- **`/v1/cluster` asks every node**, and took 13 s at 1,000 with those links down. Not fixed.
