# A program's JSON output rejects a sound run

## Who found it

An independent test of the fixes. It was a regression of 75d1485c.

## How it showed

A run was `malformed` if a file beside its logs echoed a log within another object and a line had an escape, or echoed it through a logger that adds `ts`, or had a string such as `"{\"seq\":4,\"set\":{\"colour\":1}}"` or `"{\"recv\":[]}"`.

## Cause

`Envelope` writes an object anew, but lines were compared by their bytes. Numbers such as `1e-05` changed too. A logger's `ts` counted as the event's. Every string counted as a line that a program had printed.

## Fix

`EmbeddedLines` compares lines by their values. A line in an envelope also matches a log's line that has no `ts`, but never one with another `ts`. Such text is never taken for an excerpt: it must be named after its process, or begin all logs.

A string without a line break shows a log only if it sets a variable of the run, or has a message, an `init`, an `end`, or a `seq` that is 1 or follows another's.

## Test

`StrayLogsTest`: `anEchoMayHaveAnySpelling`, `aLoggerMayAddATimeButNotChangeOne`, `longOutputMayHaveALoggersTimes` and `aStringMayHoldDataButNoLog`. Twelve of their cases failed first.

## Cost

Each line that is compared is parsed once more. A piece of a log, in strings without line breaks, that has none of the signs above can't be told from requests, and is ignored.

Still rejected, since they may be logs: quoted requests that are numbered as a log's events are, an echo whose logger replaces the events' own `ts`, and an echo with added times of over 65,536 lines if only some events had a `ts`.

## Since 4.0

All of this is deleted, for [one rule](../other-files.md). Beside a manifest, or with `--ignore`, no output rejects a run: `OtherFilesTest.besideAManifestItIsNotRead`, with `b.nested`, `b.journal` and `b-json.log`.
