# Lone machine shows a change that only it has

**Found by** an independent test of known limits.

**How it showed.** A pin got 503 as the second of two machines froze, and reads then showed it.

**Cause.** The block is chosen before the other machine counts as gone. It is then confirmed in one place and applied, and `LayoutGuard.mayAnswer` withholds only the writer's answer.

**Fix.** None yet. A chosen block can't be taken back, so the last machine would have to refuse reads, which the manual promises, or serve them from rows before that block, which keepers don't keep across a restart.

**Test.** `LayoutGuardTest.aChangeThatOnlyOnePlaceHasIsNotShown` is expected to fail.

**Cost.** Nothing acknowledged is lost.

**A second reading** (by a language model that wrote none of this; of `LayoutGuard` and the manual, with nothing run). This is a choice between two promises, and no proof that a fix is impossible.

- `LayoutGuard.mayAnswer` knows when a block with a client's change is in one place only. Reads could be refused in just that case, until a second place has the block. That keeps P99, but a busy cluster would nearly always be in that case, and the manual says that the last machine answers reads.
- Keeping both needs the rows before that block. That keepers don't keep them is a fact of this design. The harder part is a new leader on the last machine: it can't tell whether the block was acknowledged, and so must show, or was not, and must not. A record of each confirmation, synced before the answer, would tell it, at the cost of a further sync.

Neither was tried.
