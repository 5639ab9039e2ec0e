# An echo of a log with sorted keys rejected a sound run

## Who found it

An independent test of the clients.

## How it showed

`a.out` had each line of `a.jsonl` inside a logger's object, with sorted keys, as Go's maps and `jq -S` write them. The run was `malformed`, and 3.0 had taken it.

## Cause

[The comparison of lines](json-output-rejects-a-sound-run.md) sorted only the outermost keys.

## Fix

`EmbeddedLines` sorts the keys at every depth.

## Test

`StrayLogsTest.anEchoMayOrderKeysButNoListDifferently`.

## Cost

None was measured. Only runs with such output are compared.
