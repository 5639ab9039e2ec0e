# Restore skips a run named like a pack

**Found by** an independent test of restores.

**How it showed.** A forgotten run called `pack-3f2a1b9c0d4e` never came back.

**Cause.** A file was taken for a pack by its folder's name.

**Fix.** `ForgottenRuns` and `OrphanSweep` take it for one only if it has an index.

**Test.** `RebuildCommandTest.forgottenRunsOfAnyNameComeBackAfterAnAcceptanceAndARestartButNoBrokenOne`.

**Cost.** None.
