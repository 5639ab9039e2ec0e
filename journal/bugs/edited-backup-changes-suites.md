# edited-backup-changes-suites

## How it showed

An edited backup changed what a suite's name means, muted an issue and unpinned a run.

## Cause

See [edited-backup-destroys-runs](edited-backup-destroys-runs.md).

## Fix

The same.

## Test

`EditedBackupTest`.

## Cost

The same.

## Review

See [edited-backup-destroys-runs](edited-backup-destroys-runs.md).
