# Any text could be stored under a draft's name

## How it showed

`PUT /v1/suites/nightly@draft-HASH@v1` stored its text as `nightly@draft-HASH`, for good.

## Cause

The draft's name was taken for that of a suite without edits, whose first version is stored under its bare name.

## Fix

`SuiteVersionTable.mayStore` refuses a version of something that is itself a version, with 409. That covers `nightly@v2@v1` too, which would have edited the suite.

## Test

`SuiteVersionTableTest`.

## Cost

None.

## Review

Ten other spellings and routes took no draft's name on a real node. But after `PUT z@v999999999`, an edit of `z` was acknowledged and had no effect, since ten digits are no version's.
A suite's first version may now be at most 100,000,000 (same test).
