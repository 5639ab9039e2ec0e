# A repeated upload's warnings are lost, and its batch then passes `--strict`

Status: open

## How it showed

A run came again to its batch, now with an ignored `c.jsonl.tmp` beside its logs. That `submit --strict` exited with 2. A later `submit --batch B --wait --strict`
without runs exited with 0. After a first upload with that file, it exits with 2 as well.

## Cause

The warnings are [only in the answer to that upload](upload-with-missing-log-passes.md). The stored run and its reports stay as they are, and the batch notes nothing.

## What a fix would need

The batch must store them before the answer, as it does a rejection, and give them to whoever reads its reports. They must survive a rebuild and older nodes.
None was attempted. Until then, heed the exit code of the `submit` that uploads.

## Test

`open-bugs/repeated-uploads-warnings-are-lost/reproduce`, expected to fail.
