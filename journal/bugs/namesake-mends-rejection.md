# Another shard's run of the same name erased a rejection

## Who found it

It was a known issue of 3.0. An independent review of those wrote its reproduction.

## How it showed

`raft/seed-1` was rejected, `paxos/seed-1` was stored, and the gate exited 0.

## Cause

A rejection was mended by its name alone.

## Fix

Clients send each run's `UploadOrigin`, hashes of the machine and the real path. A rejection keeps the origins that were refused under its name, and an upload takes away only its own. What is left stays as `RUN+again`.

A retry on another machine looks just like another shard. So a batch that declares its size is still mended by name: there, the missing run makes it short.

Two shards that write one path on one machine in turn still look like a repair, and so do plain `PUT`s without `origin`. Only a declared size covers those.

## Test

`RunIdentityTest`, whose gates exit 0 without the fix.

## Cost

To mend a run from another folder or machine, give `--runs`.
