# Stored runs stay as they were uploaded

**Problem.** An ad-hoc query on a stored run that is in no cache must take at most 4 times its `zstd -t`, and a cluster
may spend only 1.35 times a local check's CPU on a run. Storing columns helps the first and costs the second.

I built a column file of the trace (commit e20f7e2, with its tests and `bench/StoredForm.java`; removed in 77fe1a0):
blocks of 16,384 numbers, as differences, zigzagged, split into planes of bytes, under zstd, with a version and a CRC.
The order is computed again on loading.

Yardstick runs of 2 million events, three at 512 processes and one at 64; CPU of a warm thread, best to worst of eight
tries. `zstd -t` took 0.24 s at the time.

| | more CPU at upload | bytes an event | load | load against `zstd -t` |
| --- | --- | --- | --- | --- |
| **logs as uploaded** | none | 13.4 to 14.0 | 0.49 to 0.67 s | 2.1 to 2.8 |
| logs, and the column file beside them | 0.08 to 0.11 s | 16.4 to 17.3 | 0.10 to 0.14 s | 0.4 to 0.6 |
| columns alone (an estimate) | more than that | about 5.2 | the same | the same |

The trace keeps no `ts`, labels, ids or `meta`, so its file (3.3 bytes an event) can't replace the logs. For the last row
I compressed the other columns of one run with a script, 0.9 bytes an event for `ts` and 1.0 for ids, but did not build it.

**Chosen: as uploaded.** My guess had been that parsing could not meet the bar. It can, with 1.2 to 1.9 times `zstd -t`
left for the checksum and the query. Then:

- Every run would pay 0.1 s, and a cold load would save 0.45 s. That pays only if more than a fifth of a night's 20,000
  runs are loaded again, and engineers ask about the few that failed.
- Columns alone would save nearly two thirds of the disk and of the traffic between replicas, which might repay the
  encoding. But the only copy of a user's data would then be our encoder's output; copying could not start until parsing
  ended; and `verify` would no longer check against the raw logs.

**What it costs.** The first read in a new JVM takes about 1 s, 5 times `zstd -t`, and a collection in mid-read can add
0.4 s. Either misses the bar for that one query. Checking a whole stored batch against a new suite would be 0.45 s a run
cheaper with columns. If that becomes a nightly habit, or disks become the constraint, bring the file back.

The digest of the decompressed logs costs another pass, so it is not computed at upload either: only when a run's name
is uploaded again with different bytes.

## Again for 2.0: columns as a cache

Both conditions came true: payments runs cost four times as much to parse, and asking a stored night a new question is a daily
habit. `bench/StoredColumns.java` takes a trace's arrays and stores them three ways. Warm CPU, best to worst of the last four
of five rounds, on a busy machine:

| payments run, 70 MB of logs | MB | write, ms | load, ms |
| --- | --- | --- | --- |
| parse the logs | | | 1,540 to 2,000 |
| plain arrays | 160 | 13 to 24 | 15 to 23 |
| under zstd | 71 | 240 to 340 | 110 to 160 |
| **under zstd, with ints as differences** | **39** | 210 to 300 | 120 to 160 |

On the yardstick the last row is 19 MB beside 26, 90 ms to write, and 55 ms to load against 470. So columns now pay as soon as
one run in six is asked again. The reasons against columns *alone* stand, so they came back as a cache: `node --column-cache MIB`.

- The file is written by the node that checks an upload, and new checks prefer that node. It is not replicated, not synced, and
  does not outlive the process. That removes the questions of versions, upgrades and repair; its checksum stays in memory.
- A new upload displaces the oldest file. A stored run that had to be parsed displaces none, or a batch larger than the cache
  would evict each run just before its turn.

`bench/recheck.py`, three nodes of one core each on a busy machine, six payments runs, three trials of three new questions:

| | nodes' CPU for a new question, s a run | the batch, s |
| --- | --- | --- |
| no cache | 2.22 to 2.58 | 4.5 to 5.1 |
| **cache** | **0.34 to 0.46** | 0.5 to 0.9 |

The quarter of a second that each upload pays was lost in the noise of its whole check.

**It is off by default.** It adds a fifth to the bytes that a night writes, on the disks whose syncs acknowledge uploads, and I did
not measure that on real machines. A restart empties it, and the next question then pays for parsing and writing.

## Removed again

The cache went in 0079a855, whose parent has all of it and both benchmarks. It had stayed off by default, no audit or run on real machines had ever
had it on, and it cost 490 lines of `trace`, where every class wrote and read itself, and 240 in the node. The figures above still hold: without it a new
question on a stored payments run costs about six times as much. If that habit comes to fill a cluster, this is the first thing to bring back.
