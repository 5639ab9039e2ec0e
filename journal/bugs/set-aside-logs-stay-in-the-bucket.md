# set-aside-logs-stay-in-the-bucket

## How it showed

In simulation, in a cluster with a bucket that had once been rebuilt, while [the fix](wrong-listing-is-believed.md#review) that sets unnamed logs aside was reviewed.

- The logs of a deleted run were copied to `set-aside/`, if a second node cleaned up while the first was deleting them.
- Nothing there ever expired, unless one coordinator kept one session for a whole retention time.

## Cause

Manifests are deleted before files, so for a moment nothing names the logs. The time for which logs had lain aside was known only to the node that swept.

## Fix

Logs are set aside only if a second look, 30 s later, finds them unnamed too. When a sweep first saw them there is in the key of a stamp, by the cluster's clock (`SetAsideLogs.expire`).
A deletion that stops halfway for longer still leaves the logs for a retention time, since they can't be told from those of a lost run.

## Test

`SetAsideLogsTest`.

## Cost

New is `set-aside-since/`, and each sweep lists it. An abandoned upload lies in its place for 30 s more.

## Review

Read for logs that would expire early: after a restore, under another catalog, or when they are set aside twice. Each only makes the wait longer.
`SetAsideLogsTest` passed on eight other seeds. No new history was played.
