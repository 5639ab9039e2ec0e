# A bug of a restart passed as an open one

**Found by** an independent test of the gate's fixes, which had caused it.

**How it showed.** A pull request added a bug in which a restart forgets a guard. It got the key of an open bug without a restart, and passed. 4.0 fails it.

**Cause.** [A fix](harmless-reboot-makes-a-known-bug-new.md) kept a restart on the culprit's process in the key only if it changed what the question reads. Questions read the effect, and not the guard.

**Fix.** It also counts if it changes what its process changes in the deciding events (9c6075a92).

**Test.** `CauseKeysTest.orWhatItsProcessChangesInADecidingEvent`.

**Cost.** A harmless restart that changes such a variable makes a known bug new, as in 4.0.
