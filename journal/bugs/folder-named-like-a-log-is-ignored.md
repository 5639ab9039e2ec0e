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

## Review

Somebody else ran the first case again, and it no longer shows. The warning also comes through `submit` and the Python client, and a run whose own folder is named like a log earns none. Found: a folder named `manifest.json` was still ignored in silence. A folder named like a log two levels down earned a warning only in a tar without a top folder.
