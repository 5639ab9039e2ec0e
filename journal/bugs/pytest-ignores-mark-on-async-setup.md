# Marks on some set-up methods were ignored

## Who found it

An independent test of the clients and connectors.

## How it showed

Two leases passed with the mark on `asyncSetUp`, `setUpModule` or a `@BeforeAll`.

## Cause

The lists of such methods lacked them.

## Fix

They have those, and their counterparts for tearing down.

## Test

`test_a_marker_on_the_set_up_of_unittest_is_checked` and `CutcheckExtensionTest.anAnnotationOnTheSetUpOfAClassIsChecked`, which failed first.

## Cost

None.
