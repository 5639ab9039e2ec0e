# In Go and Rust, a resume after a failed open rejected the run

## Who found it

An independent test of the logging libraries.

## How it showed

The mark of the failed start stayed, though no event was missing.

## Cause

Neither library took it back, as Java and Python do.

## Fix

Both remember the marks that they have made, and remove those when the log starts.

## Test

`test_no_loss.py`: `test_a_program_takes_back_its_own_mark_of_a_failed_start_and_no_other`.

## Cost

None.
