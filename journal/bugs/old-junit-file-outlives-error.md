# The last pass stayed in the JUnit file

## How it showed

`check` or `submit` stopped before its first run, and the `--junit` file of an earlier pass stayed, all green. So did the `--html` file.

## Cause

Both files were opened only once the suite was read and the runs were found.

## Fix

The command first writes a JUnit file with one error, and empties an old page. It does so before its command line is parsed. A launcher that can't build or start Java empties both files.

## Test

`OldResultFilesTest`.

## Cost

None.

## Review

The old pass stayed after a bad option that came before `--junit`, an argument that is not UTF-8, and a JVM that could not start. All are mended (`OldResultFilesTest`, `scripts/test-launcher`).
