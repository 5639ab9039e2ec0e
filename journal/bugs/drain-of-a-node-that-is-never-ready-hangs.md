# Drain of a node that is never ready hangs

**Found by** an independent test of known limits.

**How it showed.** The drain of a node with another cluster's runs waited for ever, and gave no reason.

**Cause.** The node never swept its disk, and the status had no field for that.

**Fix.** The status lists the nodes that have not confirmed, and those with foreign runs. The command prints the former, and exits with 2 for the latter.

**Test.** `DrainCommandTest.neitherAKeeperWithoutItsServerNorANodeWithForeignRunsMayGo`.

**Cost.** One more call to each awaited node for each look at a drain.
