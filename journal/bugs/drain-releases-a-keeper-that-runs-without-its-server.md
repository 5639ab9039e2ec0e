# Drain releases a keeper that runs without its server

**Found by** an independent test of known limits.

**How it showed.** A keeper that was restarted with `--no-keeper` was released, though its server was still configured.

**Cause.** Its row forgot that it had been a keeper, and a drain looked for stopped servers only among nodes that are down.

**Fix.** The row keeps that while any server is down, and a drain asks it of all its nodes.

**Test.** `DrainCommandTest.neitherAKeeperWithoutItsServerNorANodeWithForeignRunsMayGo`.

**Cost.** None.
