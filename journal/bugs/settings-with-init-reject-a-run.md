# A `config.json` that was only `{"init": {…}}` rejected its run

## Who found it

A review of the earlier fixes.

## How it showed

A sound run was `malformed`.

## Cause

Such a file is also the log of a process without events.

## Fix

It is taken for settings if it is not named like a log, and shares no variable with any log. If it shares one, both readings are possible, and the run is still rejected.

## Test

`StrayLogsTest.otherFilesAndCopiesAreIgnored`, which failed first.

## Cost

Such a run's logs are read twice. A misnamed log with no event, no `end` and only variables of its own is ignored.
