# A night that was deleted and sent again counted twice

## Who found it

An independent test of the gate.

## How it showed

Its absence closed a bug that nobody had fixed. Sent after `--resolve`, it opened the bug again.

## Cause

Nothing told the same logs from another attempt.

## Fix

A night has a hash of its logs. Where nights of one name follow each other, one with the same logs tells nothing of the questions that were decided before. An independent test found that the repeat's own gate still counted it, and announced the issue as gone. That gate now reads it as later ones do.

## Test

`ResolutionsTest.theSameLogsSentAgainNeitherOpenABugNorCloseOne`.

## Cost

A hash for each run when a batch is counted. Nights of 4.0 have none, and count as before.
