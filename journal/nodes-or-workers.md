# Nodes that check what they hold, or nodes and workers?

## The questions for real machines

On one machine the network costs next to nothing, and it is half of a storing node's time on real ones. So these are left open:

1. **Do the same machines decide more as nodes that check what they hold, or as the best split into nodes and workers?**
2. **What have the fixes since 4.0 cost a warm night?**

Neither needs a large leader's load. Three clusters of 31 one-core machines are the smallest in which the keepers are only a tenth, and in which the three set-ups can take turns on the same machines.

Two more follow the work on speed: **what does 4.1 decide beside 4.0, in turns, and where does the time of the full-size night go, in either set-up?** The first takes the same three clusters.
The night takes the 257 machines of [the last one](where-the-time-goes.md), since the leader's load and the tail show only at that size, and 20,000 runs need the disks of 72 nodes.
