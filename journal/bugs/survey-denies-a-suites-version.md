# A suite's version was denied while a restored catalog was surveyed

Status: fixed. WRONG, with no false pass, and only on a store whose listings are wrong.

## How it showed

The tester of [an earlier fix](wrong-listings-outwit-the-index.md) found it on real nodes. An edit was acknowledged, the catalog was restored from before it, and listings left it out. Until the survey ended, its exact name was 404, and the suite's list of versions lacked it.

## Cause

Only bare names waited for the survey, which brings such an edit back.

## Fix

Until then the list of versions gets 503, and so does an exact name that the catalog lacks, whether it is read or a check is asked of it (`SuiteVersionTable.meaning`). One that the catalog has still serves.

## Test

`SuiteVersionTableTest.norIsAVersionDeniedUntilThen`, which failed without the fix. The tester's script no longer sees a denial.

## Cost

An exact name and a list of versions take one more read of the catalog. During a survey a mistyped version gets 503, not 404.

## Review

The change was read, and no gap was found. The first script saw only 503 and the whole list, on a real node. The test fails if an exact name does not wait. No new case was run.
