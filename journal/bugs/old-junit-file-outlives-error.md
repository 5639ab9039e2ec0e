# The last pass stayed in the JUnit file

## How it showed

`check` or `submit` stopped before its first run, and the `--junit` file of an earlier pass stayed, all green. So did the `--html` file.

## Cause

Both files were opened only once the suite was read and the runs were found.

## Fix

The command first writes a JUnit file with one error, and empties an old page. A command line that is refused does so too, if it was read as far as that option.

## Test

`OldResultFilesTest`.

## Cost

None.
