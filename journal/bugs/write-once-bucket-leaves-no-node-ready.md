# A bucket that refused only the probes left no node ready

**Found by** an independent test of [the fix for refused nodes](node-that-the-bucket-refuses-stays-ready.md), which had caused it.

**How it showed.** On a bucket that refuses overwrites, all nodes failed `/readyz`, though all took and checked runs.

**Cause.** A node's overwrite of its probe was compared with the leader's put of a new key.

**Fix.** A node stands aside only if its last put of a real file has failed too, within two minutes.

**Test.** `BucketFaultsTest.aNodeIsAtFaultOnlyWhileOthersCanWrite`.

**Cost.** A refused node fails one upload before it stands aside.
