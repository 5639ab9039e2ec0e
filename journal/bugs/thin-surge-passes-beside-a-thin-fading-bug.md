# A thinly spread surge passes while an equally thin bug fades

## Who found it

The author of [the fix for commoner ones](fading-bug-hides-spread-surge.md).

## How it showed

A bug with ten fingerprints goes from 10 to 40 runs of 100, on the night when another of its question, with one run in each of 40, is fixed. The gate exits with 0.

## Cause

No fingerprint surges by itself, and their sum falls.

## Fix

This was the fix of 3.1. The present rule has [bands](../open-and-closed-bugs.md#bands) in its place.

`ThinSurge` counts the fingerprints that have risen, and takes nothing off for those that fell. They escalate if there are more of them than chance gives among so many. Lines, mutes and `--since` all use it.

Judging every subset by its sum would fail nearly every night of a question with hundreds of fingerprints. Choosing the subset by tonight's counts would let more failures turn a failure into a pass. I built neither.

## Test

`RegressionsTest.norOneThatIsSpreadAsThinly` and `evenIfTheSurgingOneWasMostlyFixed`.

## Cost

No more false alarms in `MonthsOfNightsTest` on its own seeds. There are more where a question has many fingerprints and few nights, as with `--since`. In this simulation a fifth of them rise fourfold and the rest end; each figure is of 200 gates on 20 histories, and counts only escalations:

| fingerprints × runs each | nights before | caught, before and now | unchanged code fails, before and now |
| --- | --- | --- | --- |
| 50 × 1 | 1 | 0.5%, 20.5% | 0%, 0% |
| 50 × 1 | 3 | 23%, 70% | 0.5%, 1% |
| 50 × 1 | 10 | 74%, 86.5% | 4%, 4.5% |
| 50 × 3 | 1 | 77.5%, 100% | 0%, 26% |
| 200 × 2 | 1 | 60.5%, 100% | 0%, 36% |
| 200 × 2 | 3 | 100%, 100% | 4.5%, 18.5% |
| 200 × 2 | 10 | 100%, 100% | 16.5%, 16.5% |

So a surge still passes where the counts are so small that chance gives as many risers.
