# Each derived rule got its own free searches for warnings

**Who found it.** An independent test of the engine.

**How it showed.** At `budget = 0` on 6,000 events, one hard rule took 8 s, and 80 had no verdict after 189 s.

**Cause.** Each of up to 16 doubts of each rule got all the free steps again.

**Fix.** `WarningSearches` gives a question one allowance, of four times the free steps. It counts steps and not searches, so a suite with many easy rules loses no answer.
An independent test of that showed that each rule still had its own allowance for the quick test by intervals. All rules now share four.

**Test.** `FreeWorkTest` counts the safe points of one rule and of ten.

**Cost.** After four searches that ran out, further doubts are reported as "can't tell".
