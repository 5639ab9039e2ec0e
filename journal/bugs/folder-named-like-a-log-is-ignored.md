# A folder in the place of a log earned no warning

## How it showed

A tester of the clients found it, on the real programs. `b.jsonl` was a folder, as a bind mount of a missing file makes it. `check --strict` passed without that process.

## Cause

Only the names of files were looked at.

## Fix

Such a folder earns a warning, in a folder and in a tar, unless it is the one that has the logs. A packed run keeps it as an empty file, as for a folder that can't be read.

## Test

`ArchiveTest.soDoesOneThatIsNamedLikeALog`. It failed without the fix.

## Cost

A new warning, also in a new check of such a run that is stored already.
