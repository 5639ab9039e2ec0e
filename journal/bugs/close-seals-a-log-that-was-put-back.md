# Closing sealed a log that had been put back

**Found by** an independent test of the libraries' fixes, which had caused it for Java, Go and Rust.

**How it showed.** An older copy of a log's files was put back while it was open. Closing raised nothing, and the run passed without an event whose call had returned.

**Cause.** The writer took any change of size for a sign that another had taken the log over.

**Fix.** Closing fails, and gets the run rejected, if the files were deleted or replaced (de195eb97).

**Test.** `test_a_writer_that_loses_its_files_has_its_run_rejected`, in `conformance/test_no_loss.py`. The JSON logs of Java and Python have none.

**Cost.** None is known.
