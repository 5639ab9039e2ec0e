# A log that was deleted while it was open left a sealed run

**Found by** an independent test of the libraries' fixes.

**How it showed.** Closing the log failed, but left no mark. The other logs then passed `--strict` as a sealed run. All four libraries did so.

**Cause.** No failure of `close` made a mark, though the writer knew that events were gone.

**Fix.** Such a failure marks the log (de195eb97).

**Test.** `test_a_writer_that_loses_its_files_has_its_run_rejected`, in `conformance/test_no_loss.py`. The JSON logs of Java and Python have none.

**Cost.** None is known.
