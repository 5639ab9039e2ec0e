# Each file that quoted a log had all logs read again

## Who found it

An independent test of the search for misnamed logs.

## How it showed

A sound run of 128 processes was `malformed` after two minutes when each process had a `stderr-nN.txt` that quoted one event. A `stdout-a.txt` or `a-json.log` that only repeated a's log rejected its run too.

## Cause

`StrayLogs` parsed every log for each such file, and charged each pass to the bytes that a search may unpack. Its search for variables did the same. It knew a stream's name only after the process's, and not at all on a bare copy.

## Fix

The hashes of a log's lines, and its variables, are each kept from the first pass that needs them. A stream's name, now also `json`, may come before or after the process's, on a bare copy too.

## Test

`StrayLogsTest`: both cases of `manyFilesMayNeedALookAtTheLogs`, and four with `stdout-a.txt`, `a-stdout.txt` or `a-json.log`, failed first.

## Cost

Eight bytes a line during the search. Logs beyond 16 million lines in all are still read for each file. If the names of the variables exceed 2 million characters, every name counts as one of them. A file that begins as a log, with no other text before it, must still be an exact copy.
