# Lost zone of over 50 nodes cannot be retired

**Found by** an independent test of zones.

**How it showed.** The drain that the 503 advised always failed, if over 50 nodes were lost.

**Cause.** The advice named only 50, and a drain must name them all.

**Fix.** It names all.

**Test.** `DrainTest.theAdviceNamesEveryNodeOfALargeZoneThatIsLost`.

**Cost.** A longer message.
