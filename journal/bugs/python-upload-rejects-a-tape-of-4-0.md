# Python's upload refuses a tape of 4.0

**Open.** **Found by** an independent test of the libraries' fixes, which had caused it.

**How it showed.** A process on 4.0's library was killed. `submit` takes its folder, but the new `Client.upload` raises, and leaves its batch a rejection.

**Cause.** `pack` joins each log with its tape, and `tape.join` raises for version 1.

**Fix.** None. Its author chose the refusal. The way out is to seal with 4.0's library, or to copy the folder with `cutcheck convert`.

**Test.** `open-bugs/python-upload-rejects-a-tape-of-4-0` is expected to fail.

**Cost.** It hits a harness that is upgraded before the system under test.
