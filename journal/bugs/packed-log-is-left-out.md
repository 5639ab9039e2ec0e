# A host's log in a tar inside the run was left out

## Who found it

An independent test of what the release had admitted.

## How it showed

`check --strict` exited 0 for two holders of a lease, one of which was in `host-b.tar.gz`.

## Cause

Only `submit` looked into archives, and it only mentioned them.

## Fix

That of [log-named-json-is-left-out](log-named-json-is-left-out.md). `ArchivedLogs` is gone.

## Test

`StrayLogsTest`; `ManyRunsTest.aFailingRunPackedInsideAnotherIsNotSkippedInSilence`, which used to expect exit 0.

## Cost

Each archive in a run is unpacked in passing, also one of core dumps. A 7z, a rar, a damaged archive, and one that unpacks to over a gigabyte and many times its size reject the run.
