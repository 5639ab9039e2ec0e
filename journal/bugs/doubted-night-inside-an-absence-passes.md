# A night whose failures were all in doubt counted as part of an absence

## How it showed

A tester of [the fix before](doubted-night-excuses-a-small-return.md) found it, on a real node. Nights failed 1 of 50, 10 of 10 (all in doubt), 0 and 3 of 10, and the last gate exited with 0.

## Cause

Absences ran from one sure failure to the next.

## Fix

They are also judged with the doubted nights as nights that have the issue. Either view raises the alarm (`IssueHistory`).

## Test

`IssueTrackerTest.soDoesOneThatFollowsTheLastSureFailure`. It failed without the fix.

## Cost

It takes no alarm away, and can add some. A doubted night between two sure ones can still make an ongoing issue look back, which errs on the safe side.

## Review

Its finder ran six series on a real node. Both first cases, one more and the earlier bug's now fail the gate, and a rare issue still passes. The false alarm stays: 10, 10, 1 (in doubt) and 2 of 10 exit with 1.
