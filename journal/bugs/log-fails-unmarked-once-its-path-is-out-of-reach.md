# A log failed without a mark once its path was out of reach

**Found by** an independent test of the libraries' fixes, which had caused it.

**How it showed.** A program opened its log, and then dropped its rights, or had its folder renamed. Its first event failed, the log looked whole, and the run passed.

**Cause.** The writer held no descriptor until that event, and a mark goes by the same path as the tape.

**Fix.** An open log always has [a tape](../appended-tape.md), and a writer that can leave no mark spoils it (de195eb97).

**Test.** `test_a_writer_that_loses_its_files_has_its_run_rejected`, in `conformance/test_no_loss.py`.

**Cost.** Such a program gets an error at the next flush or close. Go on 4.0 had kept its files open, and went on.
