# A writer of 4.0 that was killed just after its open block was rejected

**Found by** an independent test of the libraries' fixes, which had caused it.

**How it showed.** Such a writer appends an open block, and only then commits. After a kill in between, `check` rejected the folder as `truncated`, where 4.0 takes it.

**Cause.** `Tapes.join` held version 1 to version 2's rule, that a whole block after `base` makes the tape spent. In version 1 that block is uncommitted.

**Fix.** If a tape of version 1 has no blocks, one open block after `base` is left out: in `Tapes`, in the checker's `TapedBytes`, and in Python's `tape.join`.

**Test.** `test_a_writer_of_4_0_that_was_killed_before_it_committed_its_open_block_has_no_event`, in `conformance/test_kills.py`.

**Cost.** A [stale copy](synced-folder-loses-last-events.md) of a 4.0 tape with no event has the same bytes. It is now read as 4.0 reads it, as stale copies with events already were. Only the new libraries mend that.
