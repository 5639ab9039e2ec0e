# The loss of a zone, and its return, stall the cluster

**Open.** **Found by** an independent test on 257 machines.

**How it showed.** Once, at under half load and with one keeper already gone, a zone with 24 nodes and ZooKeeper's leader was cut off for 90 s. That added 40 s to the slowest waits, where P87 allows 10, and verdicts fell from 16 a second to 5.
After its return the slowest 1% waited 59 s, and 85 s later acknowledgements still took up to 20 s. Nothing was lost.

**Cause.** Not shown. Repair after the loss, and the returning nodes' catching up, seem to load the keepers without a bound.

**Fix.** None.

**Test.** None: only real machines have shown it. Many small stored runs and a dozen nodes on one machine may do so.

**Cost.** While it is open, only time.
