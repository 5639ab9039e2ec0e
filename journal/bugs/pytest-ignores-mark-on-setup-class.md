# pytest ignored a mark on `setup_class`

## Who found it

An independent test of the fixes.

## How it showed

A violation passed.

## Cause

The first fix of [pytest-drops-marks-that-apply](pytest-drops-marks-that-apply.md) left out the set-up of classes and modules.

## Fix

Those are read too.

## Test

`test_marks_around_a_test_are_checked_and_hide_no_other`.

## Cost

None.
