# pytest dropped marks that apply

## Who found it

An independent test of the clients and connectors.

## How it showed

A mark that a fixture added switched off that of the overridden method. One on `setup_method` or a fixture was ignored.

## Cause

The plug-in went by the item's marks, and not by the functions'.

## Fix

It reads those of the method, of what runs before and after it, and of its fixtures. A review added `setup_class` and `setup_module`.

## Test

`test_marks_around_a_test_are_checked_and_hide_no_other`.

## Cost

None.
