# The mark of a log that could not start was still a symbolic link

**Found by** an independent test of the libraries' fixes.

**How it showed.** A log could not start, since its program had no free descriptor. The folder was rejected, but `rsync -r` skipped the mark, and the copy passed `--strict`. 4.0 does the same.

**Cause.** To find a log for a hard link, the library listed the folder, which takes a descriptor. The last resort was a symbolic link.

**Fix.** No mark is a symbolic link any more. Python, Go and Rust make a regular file with `mknod`, which takes no descriptor. Java has no such call, so it links to the log that it started last, if that is in the same folder.
The last resort of all four is a folder, and the reader rejects a run with such a folder, in a tar too, whatever `--ignore` says.

**Test.** In `conformance/test_no_loss.py`, `test_a_log_that_finds_no_descriptor_has_its_run_rejected` and the one after it, for each language. `OtherFilesTest.soIsOneWhoseMarkIsAFolder`.

**Cost.** A Java program that has no descriptor and no log in that folder leaves an empty folder. An object store drops that, and 4.0's commands only warn of it.
