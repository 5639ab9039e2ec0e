# Deleting a shared run clears a warning that only one batch's upload had

## Who found it

An independent test of the fixes.

## How it showed

The same logs went to two batches by a plain `PUT`, once with a `c.jsonl.bak`. That batch's `--strict` gate went from 2 to 0 when the run was deleted. `submit` stores such an upload under another name.

## Cause

`MemberTable.wouldGoUnnoticed` leaves that warning out, since a deletion is the only way to clear it (701e20b5).

## Fix

Open. Counting it was undone in that commit. Not tried: a rejection that the clean upload mends.

## Test

`open-bugs/deleting-shared-warned-repeat-passes-strict-gate`, which is expected to fail.

## Cost

None.
