# `check` skipped a subfolder that was a link, or unreadable

## How it showed

A run with a log in such a folder passed `--strict` as a run of the other processes.

## Cause

`Archive.list` entered only plain, readable folders, and said nothing of the others.

## Fix

Links to folders are followed, each real folder once. A folder that can't be read becomes an empty stand-in among the ignored files, so that the
warning also survives packing, and `submit` gives it too.

## Test

`ArchiveTest.aLogBehindALinkToAFolderIsNotLeftOut` and `aFolderThatCouldNotBeReadEarnsAWarning`. The second begins at the tar.
`aFolderThatIsClosedToItsReaderEarnsAWarning` reads a real closed folder, as root in a process that has given up its right to read everything. It and the first were seen to fail without the fix.

## Cost

A link to a folder that has logs now rejects the run, and an unreadable folder such as `lost+found` fails `--strict`.

## Review

Without the right to read everything, `check --strict` met a folder that can only be listed, one that can only be entered, a closed folder further down, a link into a closed folder, a link to a folder
that is named like a log, and a closed log. It passed none.
