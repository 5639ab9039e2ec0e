# Lone machine shows a change that only it has

**Found by** an independent test of known limits.

**How it showed.** A pin got 503 as the second of two machines froze, and reads then showed it.

**Cause.** The block is chosen before the other machine counts as gone. It is then confirmed in one place and applied, and `LayoutGuard.mayAnswer` withholds only the writer's answer.

**Fix.** None yet. A chosen block can't be taken back, so the last machine would have to refuse reads, which the manual promises, or serve them from rows before that block, which keepers don't keep across a restart.

**Test.** `LayoutGuardTest.aChangeThatOnlyOnePlaceHasIsNotShown` is expected to fail.

**Cost.** Nothing acknowledged is lost.
