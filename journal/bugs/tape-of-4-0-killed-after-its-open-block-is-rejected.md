# A writer of 4.0 that is killed just after its open block is rejected

**Open.** **Found by** an independent test of the libraries' fixes, which had caused it.

**How it showed.** Such a writer appends an open block, and only then commits. After a kill in between, `check` rejects the folder as `truncated`, where 4.0 takes it.

**Cause.** `Tapes.join` holds version 1 to version 2's rule, that a whole block after `base` makes the tape spent. In version 1 that block is uncommitted.

**Fix.** None yet. `Tapes.join` and `TapedBytes` should drop that block for version 1.

**Test.** `open-bugs/tape-of-4-0-killed-after-its-open-block-is-rejected` is expected to fail.

**Cost.** While it is open, such a run is rejected.
