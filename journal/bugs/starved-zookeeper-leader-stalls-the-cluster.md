# A starved leader of ZooKeeper stalls the cluster

**Open.** **Found by** [the work on failover](../quick-failover.md), and shown by an independent test of known limits.

**How it showed.** The node whose ZooKeeper server led ran for 4 ms in every 600. Runs at the two healthy nodes then waited about 20 s in two tries, and 9 s in a third, where P87 allows 10. With a follower as starved they waited under a second.

**Cause.** By reading: every block and every read's barrier goes through ZooKeeper's leader, which keeps the lead while it answers within its followers' timeout. `SlowLeaderCheck` can only move the catalog's lead.

**Fix.** None.

**Test.** `open-bugs/starved-zookeeper-leader-stalls-the-cluster` is expected to fail. CI skips it, since it needs to starve a node. One pass proves little.

**Cost.** While it is open, only time.
