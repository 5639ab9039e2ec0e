# A wait that was cleared with 0 was a wait for lock 0

**Found by** an independent test of the shipped suites.

**How it showed.** A healthy run whose locks were numbered from 0 had a cycle.

**Cause.** The suites allow 0 both as a lock and as no wait, and the log can't tell them apart.

**Fix.** The premise `*_names_are_clear` fails if a cycle matters, a lock 0 exists, and a wait may have been ended with 0.

**Test.** The fixture `locks-from-zero`.

**Cost.** Such a run must end its waits with `null`.
