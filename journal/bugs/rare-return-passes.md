# The return of a very rare bug passes

## Who found it

`MonthsOfNightsTest`'s hard workload, with `-Dseed=9000 -Dprojects=5`.

## How it showed

7 of 963 regressions pass, 2 of them in three runs or more. So with those seeds the test still fails.

## Cause

The gate sees only counts, and these are counts that a flaky bug gives too. With Fisher's test of the nights since the last news against the absence, at 60 runs a night:

| a fingerprint's runs before | whole nights without it | chance |
| --- | --- | --- |
| 2 | 2 | 0.11 |
| 1, 1, 1 | 1 | 0.42 |
| 1 | 15 | 0.06 |

The first two are of a bug that was missed twice, in three runs or more. Some others are less likely than 0.01, but were their fingerprint's third absence or later, which gets a ninth of that or less.

## Fix

Open. [Those that could be told](faint-return-passes.md) are fixed. To catch all, a fingerprint would have to fail the gate after every night without it. One that shows once a night on average does that on 23% of the nights. More runs a night make a fix plain sooner.

## Test

`open-bugs/rare-return-passes`, which is expected to fail.

## Cost

None.
