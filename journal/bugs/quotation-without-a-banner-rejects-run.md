# A file that quotes the logs from its first line on rejects a sound run

## Who found it

An independent test of the inputs.

## How it showed

The output of `cat *.jsonl` or `tail b.jsonl` beside the logs is `malformed`. After one line of other text it is accepted.

## Cause

`StrayLogs` excuses a file that begins as a log only if it is an exact copy.

## Fix

[One rule](../other-files.md) took the place of all guessing at other files. Beside a manifest no other file is read, and `--ignore` leaves one out. With neither, a quotation is still rejected, with or without a banner, and the message names the ways out.

## Test

`OtherFilesTest`: `besideAManifestItIsNotRead`, with `a.out`. The old reproduction can no longer set up, since its control is a quotation without a manifest.

## Cost

See that entry.
