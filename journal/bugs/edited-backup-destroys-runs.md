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

Forged backups were then given to a real node. Four of them did harm, and are mended. Each used the name of a suite that the cluster did not have yet.

- A harmless text, and a binding of it to a batch. The real text became an edit, the batch was asked the harmless one, and a failing run passed. A backup now supplies no binding.
- Version 999,999,999. The next edit got a number that is not read as one, and a failing run passed. Versions above 999,999 are withheld.
- Another text under the name that a draft would get. The true draft was refused. A draft's name must now fit its text.
- A text that does not parse, with a check of it: that check gave 500, and its job could not start. Such a text is withheld.

`EditedBackupTest` has two more cases for them. These did no harm: a warning under the name of a later rejection, other statuses, a check with a question of its own, cancellations, another run's logs, paths in names, and a batch that begins in the year 999,999,999.
A backup can still take a free suite's name, as anybody with the write token can. A `PUT` of the real text then gets 409.
