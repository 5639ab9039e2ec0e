# `ClusterCommandTest`'s `cluster up` ended before it had started a node

**Who found it.** CI, once. The command's output was not kept.

**How it showed.** `aSignalDuringTheStartLeavesNothingRunning` waited in vain for a child process.

**Cause.** With those arguments and an empty folder, `cluster up` ends before its first child only if that node's port is in use, or it finds no free block for the keepers.
`FreePorts` probed a block before it claimed it, and a probe holds the port for a moment. So any other test could make a claimed port look taken.
With one thread probing its own claimed ports while another looked for blocks, 8 of 327,439 probes failed in the old order, and 0 of 326,808 in the new.
That shows that this cause was real. That it was the cause of that one failure follows only by elimination.

**Fix.** 5c90e1d57 claims first.

**Test.** None is deterministic. The case now prints why the command ended.

**Cost.** None.
