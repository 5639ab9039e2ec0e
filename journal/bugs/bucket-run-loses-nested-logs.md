# A run from a bucket lost the logs in its subfolders

## How it showed

A run with `zone-b/b.jsonl` was `malformed` on disk, and passed when it was fetched from a bucket. `check` also passed if the subfolder was a symbolic link.

## Cause

`SourceBuckets` listed one level, and `Archive` followed no link to a folder.

## Fix

The whole prefix is listed, and each file that matters goes into the tar under its own path. No key is used as a path on the node. Links to folders are
followed, each folder once, but not those that lead to the run's folder or above it.

## Test

`ObjectStoreTest.submitChecksRunsThatLieInAnAllowedBucket` and `LinkedFoldersTest`.

## Cost

A run's subfolders are listed, however many other files they have; that was not timed. A run with a link to a folder of other logs is now `malformed`.

## Review

Tried with a service that leaves a log out of a listing, or sends other bytes: [source-bucket-is-believed](source-bucket-is-believed.md), fixed.
A log three folders down, under `.z/`, `../`, `./` and `//`, and a nested `b.jsonl.tmp`, were each rejected, checked or warned of. None passed `--strict`.
