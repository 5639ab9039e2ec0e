# register-suite-skips-unknown-words

## Who found it

An independent review of the fixes to the shipped suites.

## How it showed

The suite passed a stale read whose answer has another kind than `ok`, a request of an unknown kind from a client that also serves, and a wrongly refused compare-and-set whose field is not `old`.

## Cause

The premise looked only at answers of the known kind, and guessed from the process which of them to excuse. `old` was declared `unset` even in a run with a compare-and-set.

## Fix

`register_log_has_known_kinds` asks about requests and replies alike, and excuses only the kinds in `reg_other_kinds`. The field is guarded as in [the suite for commitment](commit-suite-passes-commit-without-votes.md).

## Test

The fixture `register-unknown-reply`, and `SharedSuitesTest.aFieldUnderAnotherNameIsRefused`.

## Cost

Replies other than `ok`, `error` and `timeout` must be listed.
