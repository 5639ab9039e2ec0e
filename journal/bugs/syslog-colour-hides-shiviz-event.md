# A colour that syslog had spelt out hid an event

## Who found it

An independent test of what the release had admitted.

## How it showed

`#033[32menter#033[0m` was not `enter`, and an overlap passed.

## Cause

Only the escape character itself was known.

## Fix

`TerminalText` also drops colours whose escape is spelt as by syslog, JSON, a string literal or `cat -v`.

## Test

`ShiVizFilesTest.eachEventGetsItsOwnText`.

## Cost

None.
