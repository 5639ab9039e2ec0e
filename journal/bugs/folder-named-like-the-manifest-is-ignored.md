# A folder in the place of the manifest earned no warning

## How it showed

A tester of [that fix](folder-named-like-a-log-is-ignored.md#review) found it, on the real programs. `--strict` passed though a log was missing. That fix also warned of a folder two levels down in a tar without a top folder.

## Cause

It knew only the names of logs, and went by depth.

## Fix

A folder beside the logs that is named like one of them or like the manifest earns the warning, and no other.

## Test

`ArchiveTest.soDoesOneThatIsNamedLikeALog`, whose new lines failed without the fix.

## Cost

None.

## Review

A tester who had not written it reran the first case, and checked twelve more folders and tars with `--strict`: such a folder beside the logs, deeper down, as the run's own, as a link, and in a tar without entries for folders. None was wrongly passed or refused. Uploads of them were not tried.
