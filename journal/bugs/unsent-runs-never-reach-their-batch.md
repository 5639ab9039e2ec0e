# A pattern without runs, or a call that was too large, left no trace in its batch

## Who found it

A review of the source listed it as a lead.

## How it showed

`submit 'missing/*' --batch b` exited with 2, but another shard's gate passed. The same went for a tag that made the URL too long (414), and for a proxy's 413.

## Cause

The first was a usage error. The others were refused before any route saw them.

## Fix

The client tells the batch. A pattern leaves `folder+HASH`, which any run from that folder on that machine mends; a batch that declares its size is short anyway, and gets none. After 413, 414 or 431 the client sends something small to reject under the run's name, as it does for logs that it can't pack.

## Test

Three tests of `LackingRunsTest`, and `test_a_batch_hears_of_a_run_that_a_proxy_finds_too_large`.

## Cost

Other usage errors, like a shard that never starts, still tell no batch. Only `--runs` shows those.
