# A tape without its log passed in a tar

## Who found it

An independent test of operators' tools.

## How it showed

`check` rejected the folder, but its upload from Python passed the gate.

## Cause

In a tar a lone tape counted as another file, which a manifest excuses.

## Fix

A tape in a new tar must be spent by the rule that folders have. No `--ignore` hides one.

## Test

`ColumnLogTest.aFoldersTapeIsReadButATarsIsNot`; `test_client.py`: `test_a_tape_without_its_log_rejects_the_run_beside_a_manifest_too`.

## Cost

None. Stored runs open as before.
