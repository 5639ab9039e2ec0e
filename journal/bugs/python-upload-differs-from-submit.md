# The Python client lost a warning, and refused legal folders

Status: fixed. It broke P14 and P15.

## How it showed

A tester of the clients found it, on real nodes. A run was uploaded again with a stray `b.jsonl.tmp`, and nothing told the caller. A folder with a dangling link, or with `latest -> .`, was refused, and its batch got a rejection. A socket with a log's name was left out in silence.

## Cause

`Client.upload` dropped the answer, and packed with `tarfile`'s own rules.

## Fix

The answer's warnings become Python warnings. A link that is no log is left out if it leads nowhere or back to a folder above it, and such a socket is an error.

## Test

`test_a_folder_is_taken_and_warned_of_as_by_submit` failed without the fix, at its first upload. The tester's case no longer shows the bug.

## Cost

Where warnings are errors, such an upload raises one although the run is stored.

## Review

By someone who did not write it, on real nodes. The first case passes, and so do uploads to 2.0 and `2728ba34`. Twelve folders with links or a pipe were sent both ways, and no log was left out in silence.
One still differs, on the safe side: a dangling link named `c.jsonl.tmp` is an error here, and a warning for `submit`.
