# Restore accepts run with broken column log

**Found by** an independent test of restores.

**How it showed.** A run with an empty column log, stored but not validated, came back as a valid run without its column logs.

**Cause.** Every file of the store was read as an older version's accepted run.

**Fix.** Only a tar that today's nodes refuse before storing it is read so. Any other is read by today's rules. If those reject it, and 3.1 would have taken its `.cut` files for other files, it is kept like an oversized one.

**Test.** `RebuildCommandTest.forgottenRunsOfAnyNameComeBackAfterAnAcceptanceAndARestartButNoBrokenOne`.

**Cost.** A forgotten run of 3.1 with a stray `.cut` file must be sent again. A broken run of that shape stays on disk until its name is deleted and its node restarts.
