# The detector suite was incomplete when victims repeated

**Found by** an independent test of the suites' fixes, which had caused it.

**How it showed.** `phantom_victim` was `incomplete` on a healthy run of 90,000 events, with 10,000 deadlocks among eight names.

**Cause.** By reading: each abort was paired with every earlier one of its victim, and each pair scanned the servers' events.

**Fix.** That scan went with [the narrower rule for copies](detector-suite-excuses-a-second-phantom-abort.md) (7ea12bcea).

**Test.** None in the repository. The tester's script passes.

**Cost.** That rule's.
