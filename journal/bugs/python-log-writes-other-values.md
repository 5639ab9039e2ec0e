# The Python library logged other values than it was given

## How it showed

A tester of the clients found it, on the real programs. An event that set a variable and added to it lost the `set`. `durable="log_term"` kept `term` too, which hid a restart's loss of it.

## Cause

The sum began at the old value. A string of durable names was searched for substrings, and an iterator was used up by the first search.

## Fix

`add` follows `set`, as in Java. A string is one name, and what is no name is refused. The guide now says that an enum is logged by its name, which the tester had not expected.

## Test

`test_an_event_adds_to_what_it_sets`, `test_durable_names_are_whole_names_however_they_are_given` and `test_a_crash_refuses_what_is_no_name`. That fails without the fix. The tester's case no longer shows the bug.

## Cost

None.

## Review

The first case passes, but for the enum, which is as documented. The change was read, and nothing more was found.
