# Init beside blank keepers exits four

**Found by** an independent test of known limits.

**How it showed.** Beside a catalog that could not start, `cluster init` exited with 4, which asks for another try.

**Cause.** That state is a 503, since the holders may only be starting.

**Fix.** If it still holds when the command's patience ends, the command exits with 2.

**Test.** `InitCommandTest.besideAKeeperWithACatalogThatCannotStartInitAsksForNoRepetition`.

**Cost.** It still waits out its patience.
