# A file that quotes the logs from its first line on rejects a sound run

## Who found it

An independent test of the inputs.

## How it showed

The output of `cat *.jsonl` or `tail b.jsonl` beside the logs is `malformed`. After one line of other text it is accepted.

## Cause

`StrayLogs` excuses a file that begins as a log only if it is an exact copy.

## Fix

Open. None was tried. Matching its lines is not enough: that passes over indented JSON and very long lines, so a real log could be left out.

## Test

`open-bugs/quotation-without-a-banner-rejects-run`, which is expected to fail.

## Cost

None.
