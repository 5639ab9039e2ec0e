# A suite that was edited in a backup was never checked

**Who found it.** The audit's attack with a forged backup. The fix of [worker-asks-the-former-clusters-suite](worker-asks-the-former-clusters-suite.md) caused it. It was never released.

**How it showed.** After the restore, that suite's check got 503 for good, and its job never began.

**Cause.** A version's row now has its text's hash, and a machine takes no text that lacks it. The restore believed the backup's hash.

**Fix.** `RestoredVerdicts` takes each hash from the text again.

**Test.** `RestoredVerdictsTest.aSuitesHashIsTakenFromItsTextAgain`, and that attack.

**Cost.** A restore reads each suite's text once.
