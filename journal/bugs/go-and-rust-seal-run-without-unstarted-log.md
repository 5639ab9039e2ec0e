# Go and Rust left no mark without a file descriptor

## Who found it

An independent test of the logging libraries.

## How it showed

A log that could not be started for lack of descriptors left nothing, and its run passed without it.

## Cause

The mark needed a descriptor too. Without an inode no library could leave one.

## Fix

Each library makes its marks in one function: a file, else a hard link to a log, else a symbolic link. If all fail, a log of the folder is renamed to a mark.

## Test

`test_no_loss.py`: `test_a_log_that_finds_no_descriptor_has_its_run_rejected`, `test_so_has_one_that_finds_no_inode`.

## Cost

None. A folder that has no log yet and can take no name at all still gets no mark.
