# A log called `b.json` was left out of its run

## Who found it

An independent test of what the release had admitted.

## How it showed

A run with two holders of a lease passed `--strict`, if one of them exchanged no message.

## Cause

Only names said what a log is.

## Fix

`StrayLogs` looks at every other file of a run by its content. One that is a log, or holds one, rejects the run, unless it is a copy of a log that the run has. A packed folder carries an empty mark in its place, which every version rejects. A warning would have left the default exit code at 0, so this departs from the contract's "other files are ignored" for files that are logs.

A run that is already stored with such a file stays readable, and its new checks warn. On the way, a tar in memory turned out to be rejected if its logs lay in a top folder; that is fixed too.

A log that neither sets, sends nor receives anything, and is under 64 KiB, can't be told from a file of settings.

## Test

`StrayLogsTest`, for a folder, a user's tar, a packed folder and a tar of runs; `S3BucketTest`, for a bucket's folder.

## Cost

Up to 64 KiB of each other file are read. Other files now count towards the 131,072 that a run may have.

## Review

An independent test found two faults in the first fix. An archive that was cut off before its first block still passed. And three harmless files were rejected: a zip that was written to a pipe, settings that begin with `init`, and a tar of `metrics.jsonl`. A damaged file now rejects the run, a line is judged whole, and names inside archives have no say either.
A file that is named as an archive and is none counts as damaged.

It also showed that `verify` refused 3.0's true verdicts of such a run. They are now confirmed as before, beside the finding that they may be about a part of it (`VerifyCommandTest`). A client of 3.0 still leaves such files out when it packs a folder, which no node can see.
