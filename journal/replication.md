# Replicating files, and removing them safely

## The problem

An acknowledgement must mean two synced copies and a recorded job. The design's trials ruled out putting the bytes
through a consensus engine (0.25 to 0.85 CPU seconds for 10 MB, where a whole check of 28 MB takes about 1.2; see
[zookeeper.md](zookeeper.md)). So files live beside the catalog, and every race between the two is ours. The choices
below were made by argument and then tested; only where there are numbers was anything measured.

## Pull, not push

Pushing suits uploads, but repair and catching up are pulls by nature, which makes two mechanisms. And a push to a frozen
peer blocks in a write, for which neither of the JDK's HTTP clients has a timeout. So there is one request, "hold these
files", and the node that is asked fetches what it lacks. It costs a round trip. Passing an upload on is a pull too.

Copies are made after validation, not beside it. Overlapping would save perhaps 0.1 s of an acknowledgement, and would
store every rejected run three times. The core is not idle meanwhile: it reads the next upload.

A profile of a node at full load, without TLS, puts 22% of its application threads' CPU outside reading and checking.
Of that, SHA-256 is 38% (23 ms a copy), writing files 15% and sockets 17%. The catalog's client is about 1%.

## What makes clean-up safe

| option | why not |
| --- | --- |
| remove what no record names after an hour | an uploader that was paused for an hour then acknowledges a run with no files |
| an ephemeral "intent" znode for each upload | two more writes for every run, to guard against something rare |
| a fresh folder name for each attempt | fixes retries, but not the paused uploader |
| **a fence**: commit only if the shard's version is the one read before the copies were confirmed | chosen: free for writers, one write for each clean-up |

The fence alone is not enough. A writer may read it just after it was raised, and be confirmed by a file that the cleaner
is about to remove. Hence the stamp on the disk's side (`Cleaner`). Deleting a run raises the fence too, since znode
versions start again at 0 and an old job's result could otherwise land on new logs of the same name.

A node that is pointed at an empty ensemble would take all its files for garbage. So the disk is tied to the catalog's id.

## Reads that never go back

The design says to `sync` before a 404. That is not enough: a leader that was paused answers `sync` alone until it
notices that it was deposed. Every client call therefore passes a write through the quorum, shared between concurrent
calls. It is one more write a run, which makes three (and `bench/Catalogs.java` assumes five).

## Retention without the time of day

A clock that jumps by a month must not delete a night. The stewards add a tick to a counter in the catalog whenever one
of them has itself seen it stand still for that long. It can only fall behind, so downtime lengthens retention.

## Wrong guesses

- I took the digest of the decompressed logs for a necessary part of each upload. It costs 0.35 s, and is only needed
  when a name is uploaded again with different bytes, so that is when it is computed.
- I left the files of uploads that lost a race to a random sampler. The test of nine conflicting uploads waited two
  minutes in vain. The patrol now counts each run's files against its records.
- Repair first required every file of a run. Then one report with no sound copy left would have stopped the trace's
  repair for good, and a lost partial report its job. Now only the trace is required, and a report that a majority of
  holders lacks is computed again and held against the statuses in the catalog.
- A first upload trusted any file of the right name and size that a replica already had. That could be the damaged
  leftover of an abandoned attempt. Every copy that counts for an acknowledgement is now fresh or read through.

## Not built

Old runs are not moved to new nodes; those fill up with new runs. Holders are picked at random, so in a cluster of 1,000
any three simultaneous losses have a small chance of taking a run; copy sets would make that rarer and larger.
