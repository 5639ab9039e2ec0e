# The upgrade took what 1.0 had taken on trust for confirmed

## Who found it

A review of the source of 3.0.

## How it showed

The rows that were imported from a catalog of 1.0 had no verdict as partly confirmed, and nothing took that from the reports later. A batch's totals, by which `--strict` goes, come from those rows.

## Cause

1.0 said so only in the report, and not in the check's record.

## Fix

Every decided verdict of 1.0 counts as partly confirmed until its report has been read, and then as that says. Reports of 2.0 and 2.1 are read for it too.

## Test

`TreeImportTest.whatVersionOneTookOnTrustIsNeverTakenForConfirmed`.

## Cost

`--strict` fails a batch of 1.0 until the upgrade is complete. Rows whose reports 3.0 has already read stay as they are.
