# A test's stub of `subprocess.run` answered for cutcheck

## How it showed

A tester of the clients found it, with the real plug-in. A marked test had stubbed that function for its own sake, and passed with two leaders.

## Cause

The run is checked before fixtures are torn down, and the function was looked up then.

## Fix

The package takes that function when it is imported. It first took `Popen`, which [broke gevent](pytest-check-crashes-under-gevent.md).

## Test

`test_a_stub_that_a_test_has_left_in_place_does_not_answer_for_the_program`. It failed without the fix.

## Cost

None.

## Review

Somebody else ran the first case again, and it no longer shows. Nor does a stub of `Popen` answer. Two faults were found with the real plug-in. The fix made every marked test crash once gevent had patched `subprocess`. And, as before it, a test that ignored `SIGCHLD` passed whatever the verdict, since Python then reports exit code 0.
