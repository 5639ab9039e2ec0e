# A node stayed up and useless after its heap was exhausted

## How it showed

Thirty legal queries over the triples of 512 processes exhausted small heaps. The disk's probe or the ZooKeeper server died, and the node served nothing for good, with `/healthz` at 200.

## Cause

Admission counted the run and not the question. Nothing noticed a dead thread, and the libraries swallow the error.

## Fix

- `QuestionMemory` adds what a question may take when it is written out, for ad-hoc queries, plans, diagnoses and proofs. It counts tuples of processes only, and not for a suite's check,
  so the heap can still run out.
- `Vitals` halts the process when an `Error` ends a thread or a task that is not repeated, when a vital thread ends in any way, or when a class has failed to initialise.
  Only `cutcheck node` arms it. An error within a question, a call or a round of a repeated task stays there.
- `HeapWatchdog` learns of any exhaustion from a soft reference. For two minutes it then tries the catalog, the port and readiness each second, and halts after 15 failures in a row.

## Test

`FatalErrorsTest` with real processes, `HeapWatchdogTest` and `QuestionMemoryTest`.

## Cost

A node needs a supervisor, which `cluster up` is not. One that loses its majority just after an exhaustion exits though it might have recovered. Wide ad-hoc queries run fewer at a time.

## Review

96 wide queries of six kinds exhausted no heap of 1 GiB. Two nodes with 2.4 GiB took and checked six runs of 4 million events, and stayed up.
`HeapWatchdogTest` and `QuestionMemoryTest` fail when their fixes are disabled.

Broken: ZooKeeper replaced the JVM's handler of uncaught errors, so the thread `zookeeper-server` and others died and the node stayed up. `EmbeddedServer` now puts the handler back (`FatalErrorsWithZooKeeperTest`).
When three uploads each exhausted the heaps of nine nodes, six of them lost a thread that merely ticks, and a seventh exited. Those threads now go on after a shortage, and `HeapWatchdog` judges the rest.
Such an upload can still strike another thread, and so end a node with a small heap: that happened once in about 20 tries with 256 MB.
That is [upload-ends-node-with-full-heap](upload-ends-node-with-full-heap.md).

Once its reproduction could not set up: a node refused a connection while the thirty queries were still being sent. Its log was not kept. In three more runs, made to see why, 3 of 12 nodes exited as they are meant to, only later, and none was wedged.
That has a cause: [query-ends-node-with-full-heap](query-ends-node-with-full-heap.md).
