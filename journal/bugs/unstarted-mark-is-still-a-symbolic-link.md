# The mark of a log that could not start is still a symbolic link

**Open.** **Found by** an independent test of the libraries' fixes.

**How it showed.** A log could not start, since its program had no free descriptor. The folder is rejected, but `rsync -r` skips the mark, and the copy passes `--strict`. 4.0 does the same.

**Cause.** To find a log for a hard link, the library lists the folder, which takes a descriptor. It was shown for Python; by reading, Java and Go are the same.

**Fix.** None yet. A folder could be the mark, since `mkdir` needs no descriptor.

**Test.** `open-bugs/unstarted-mark-is-still-a-symbolic-link` is expected to fail.

**Cost.** While it is open, gather runs with their links, as `rsync -a` does.
