# Python's upload refused a tape of 4.0

**Found by** an independent test of the libraries' fixes, which had caused it.

**How it showed.** A process on 4.0's library was killed. `submit` took its folder, but the new `Client.upload` raised, and left its batch a rejection.

**Cause.** The refusal of version 1 was in `tape.join`, through which both sealing and packing pass. Only sealing needs it, since a writer of 4.0 would not notice that its tape was taken.

**Fix.** `tape.join` reads both versions by the commands' rules, and `tape.take` refuses.

**Test.** `test_python_uploads_a_tape_of_4_0_as_the_commands_read_it`, in `conformance/test_kills.py`.

**Cost.** Fifteen lines.
