# Text that quoted a log's line rejected its run

## Who found it

A review of [the fix that caused it](log-after-other-text-is-left-out.md). No release had it.

## How it showed

A sound run was `malformed` beside a stack trace, a README, output without the `end` line, or a saved report.

## Cause

One line made a text a log, and only a checksum equal to that of whole logs excused it.

## Fix

The text's lines are matched with those of the logs. An excerpt passes if the logs have its lines. Two processes may log the very same lines, so what begins as a log does must be within its namesake's log, or begin all the logs. Documents, lines after a place in a log, and bare `set`s of variables that no log has are passed over.

## Test

`StrayLogsTest.textMayQuoteTheLogsButHoldNoOther`, whose ten harmless files failed first, and `longOutputMayStopEarlyButNotDiffer`, which did too.

## Cost

The logs are read again for each text that quotes them. Text under an unrelated name that repeats one log from its start still rejects the run, as it can't be told from a process that did the same. Text with over 65,535 different log lines must be the start of its namesake's log, or all events of all logs. A log behind a banner is missed if it is named as a document, or has only `set`s of its own variables.
