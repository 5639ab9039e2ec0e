# One lock's name on two servers made a false deadlock

**Found by** an independent test of the shipped suites.

**How it showed.** Two shards each had a row 1, and a wait for one was joined to the holder of the other.

**Cause.** The graph names a lock without its server, and nothing said so.

**Fix.** `lock_names_are_clear` fails if there is a cycle while two servers have had a lock of one name, and `deadlock` follows from it. Merged names only add edges, so a run without a cycle still passes. The detector's suite asks it also where anybody is aborted, since a false cycle could excuse a phantom. Naming each lock with its server would miss the cycles of a system that logs a wait on one process and its holder on another.

**Test.** The fixture `locks-one-name-twice`.

**Cost.** Such a healthy run still exits 1, now with the cause. A detector's run with an abort needs names that differ.
