# Python's JSON log lost the rest once its file was replaced

**Found by** an independent test of the libraries' fixes.

**How it showed.** After a `sed -i` on an open log, later events returned, and the run was sealed without them and passed.

**Cause.** They went to the unlinked file. Closing took the other size at that path for a child's writes.

**Fix.** Closing fails, and gets the run rejected, if the path has another file or a shorter one (de195eb97).

**Test.** None in the repository. The tester's script passes.

**Cost.** None is known.
