# A writer of 4.0 that was killed just after its open block is rejected

**Found by** an independent test of the libraries' fixes, which had caused it.

**How it showed.** Such a writer appends an open block, and only then commits. After a kill in between, `check` rejects the folder as `truncated`, where 4.0 takes it.

**Cause.** `Tapes.join` holds version 1 to version 2's rule, that a whole block after `base` makes the tape spent. In version 1 that block is uncommitted.

**Fix.** None is possible. `b94dfcbff` left that block out, and was undone: a [stale copy](synced-folder-loses-last-events.md) of a 4.0 tape with no event has the very same bytes, and then passed without its last events.
A false pass is worse than a rejection, so the rejection stays, and the changelog lists it as a break.

**Test.** `test_an_empty_tape_of_4_0_from_before_an_open_block_may_be_stale_and_is_rejected`, in `conformance/test_kills.py`.

**Cost.** Such a run is rejected. The window is one system call at each flush, in programs that still have 4.0's library.
