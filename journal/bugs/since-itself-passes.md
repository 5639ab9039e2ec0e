# `--fail-on-new` passes if `--since` names the batch itself

Status: open

## How it showed

Monday passed, and Tuesday had a new failure. `digest tuesday --fail-on-new` exited with 1 under `--since monday`, and with 0 under `--since tuesday`.

## Cause

`DigestRoutes` takes whichever batch `since` names as the earlier night. Compared with itself, a night has nothing new.

## What a fix would need

The route should refuse the batch itself, and so should the command line, for the sake of older nodes. None was attempted.

## Test

`open-bugs/since-itself-passes/reproduce`, expected to fail.
