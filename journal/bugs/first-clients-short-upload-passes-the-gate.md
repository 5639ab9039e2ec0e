# A short upload of 1.0's client passed the gate

**Found by** an independent test of known limits.

**How it showed.** 1.0's `submit --parallel 2` left out `c.json`, which had the violation. The run was stored, and 4.0's gate passed its batch.

**Cause.** A node knew 1.0 by three calls in a row, and `--parallel` leaves one out.

**Fix.** 465d41cd3 refuses [each upload that 1.0 could have packed](../older-clients.md#the-client-of-10), and its batch gets a rejection.

**Test.** `test_no_folder_from_the_first_release_is_stored_and_its_batch_does_not_pass`, in `upgrade/test_older_clients.py`.

**Cost.** A Java program that sends such a tar with no header of its own needs `Cutcheck-Api`.
