# The detector suite excused a second, phantom abort

**Found by** an independent test of the suites' fixes, which had caused it.

**How it showed.** `deadlock-detector.toml` passed a phantom abort of a transaction that had been rightly aborted, and had restarted under its name.

**Cause.** An abort counted as a copy whenever its sender had heard of no further wait of the victim.

**Fix.** It is a copy only if it was sent with the other, or passes it on (7ea12bcea).

**Test.** The fixture `victim-aborted-after-its-restart` must fail.

**Cost.** An abort that is sent again in a later event is judged by itself, as in 4.0, which can be a false alarm.
