# edited-backup-destroys-runs

## How it showed

A backup with a nonce moved to `deletedBefore` destroyed a pinned run of a healthy cluster.

## Cause

A backup's manifests and shared records were trusted like a disk's, but for their verdicts.

## Fix

`BackupFilter` lets a backup supply only runs, suites and batches whose names the catalog lacks once the store has been read, and pins, checks to do and rejected uploads.
It takes no tombstone, unpinning, clock, mute, version or binding of a known suite, start of a known batch, or batch of a known run. A version, mute or batch that was withheld is listed as a problem.

## Test

`EditedBackupTest`.

## Cost

What only a true backup has of those kinds must be redone by hand, and the command then exits with 4.

## Review

Each field of a backup was followed through `BackupFilter` and `restoreSome`, by reading only. None was found that removes a run, a pin or a verdict.

Then each value of a backup was edited in turn, in simulation (`noSingleEditTakesAnythingAway`). No run, pin, suite or verdict changed, but two things were mended. With forged `ids`, a warning took the place of a
rejection, so that its batch passed (`itTurnsNoRejectionIntoAWarning`): a backup now only adds rejections of new names, without ids. And a missing or impossible value gave 500 or 503: it gives 422, before anything is restored.
