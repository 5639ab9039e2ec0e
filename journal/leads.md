# Leads

What tests and reviews have noticed, and nobody has yet shown or ruled out on the program. Some are limits that their authors have named. Worst first in each list.

**Could lose data**

- Deleted runs may return from a node that was away for longer than `--retention`.
- A node that comes under a new id to a cluster that was once rebuilt by force looks through its store again, and may bring back an expired run.
- A rebooted node with a full disk may delete its displaced copy before repair names it again. `RepairQueue.unnamed` forgets a missing third copy if its command is over 10 s late.
- During the roll from 4.0, an older node may still move all of a run's copies to one machine. A newer node then keeps its spare copy, but its drain may not notice.
- That a drain after a forced rebuild [waits for format level 4](bugs/drain-releases-forgotten-runs-after-a-backup-of-4.0.md) has only a unit test, and was not run on real nodes.
- A node that runs through a restore may answer for successor packs from its sweep before it.
- A restored backup that has an unvalidated run, later rejected and corrected, may stall the return of runs.
- With two clusters on the disks, neither or both with runs, and no backup, `--force` takes the head's. The advice for [a second cluster](bugs/rebuild-brings-back-the-second-cluster.md) was not tried on five nodes.
- After the second cluster was kept, all three holders of the archive were once the first one's nodes. A full stop just then may need `--force`.

**Could pass falsely**

- A suite's text reaches a worker over plain HTTP. Nobody has tried what a text that is changed on the way does.
- A leftover writer may append to the new log of a folder that is used again.
- Forked OpenTelemetry SDKs that count their spans by delta get no doubt.
- A restore or a new founding during the roll from 4.0 may let a result count for other logs or questions: a leader of 4.0 compares no hashes, and a node of 4.0 names none.
- Nobody has tried to break the last fixes of the libraries, for [files that change under a living writer](bugs/close-seals-a-log-that-was-put-back.md).
- A resolved bug is opened again by its old runs under other names, or by ones that no night of 4.1 has sampled. A mute after such a night opens it too.
- A Java program with no free descriptor may leave only an empty folder as its mark, which an object store drops.
- Nobody outside has tried the gate's further causes, or its memory of old runs. The sweep over a peak's many sums was reached only four times by an independent fuzzer.
- A tape that a copy has cut short looks like a killed writer's. A folder with no log yet and no free inode gets no mark.
- Python takes no lock between programs on Windows. The libraries are untested there, on macOS and on NFS.
- `curl …/logs` without `stored=true` may get a stump behind an HTTP/1.0 gateway.
- An issue that was closed by its absence is excused if a later shard of a night without a declared size has it.
- A mute's rate with `--any-cause` seemed in 4.0 to include a resolved bug's failures. Nobody has looked since resolutions changed.
- `GuessedPasses.changes` ignores maps.
- `import jepsen` of `history.txt` skipped a named process in silence, by a reading of 4.0. Adds after a counter's last read get no doubt.
- An anomaly of `rw-register` is missed if it needs both orders of two writes tried, or lies beyond the window. No test has over 10,000 transactions.
- Nobody outside has tried `money.toml`, etcd's robustness reports, or imported runs on a cluster.

**Others**

- Storing nodes with full cores [still took 1% of the jobs](nodes-or-workers.md) beside 2.4 times as many workers, and the slowest run then waited 138 s.
- A witness that only the full walk finds now [waits for the windows](figures-of-4.1.md#the-guard-and-the-fuzzers), at up to twelve times the steps. A stated budget may lose it.
- What a crash adds to a wait was not measured again after verdicts came to be saved each 5 s, and not 2.
- PMD can't parse `RunningAggregates`, `FunctionOfSums` and `TermEncoding`, and passes them unread.
- A broken `.cut` run that a restore has kept blocks its node's drain for good.
- A drain never ends when its files lie in one zone, and the zone that was added later is full. It says only how many copies are left.
- A leader's put to the bucket that lands, and whose answer is lost, still stalls the cluster.
- A late upload under an illegal name can give its batch a rejection after the same tar was stored.
- A hook with a prefix gets its batch's commonest tags, those of foreign runs too.
- Under the audit at full pace, [long searches pile up](audit-of-4.md#what-broke), and 78 had not ended 13 minutes after the load. It may be only overload.
- A leader that answers calls while its own are dropped steps down only after two rounds of 5 s. On a crowded machine that once stopped acknowledgements for [10.6 s](promise-checks.md), where P87 says 10.
- A keeper that is still starting answers "this node is no keeper". Python's refusal to seal names `b.jsonl` for `b.cut`. A digest counts a batch's doubt as one of its runs.
- The recipe `duplicates_were_tried` has no simulator. Six Raft recipes and the three for isolation are judged only as groups.
- `Owners.isTooSmall` and `TraceLoader` count a run's memory differently.
- `Peers.awaitsAServer` counts departed nodes that are no keepers.
- A long `for` is now cancelled at the end of its turn, and not suspended, so it may redo the bindings since its last checkpoint.
- An abandoned restore's files are never removed. A replaced keeper that is given `--add-keeper` on purpose ignores it.
- The alert on uploads ignores a call with many runs, which gets 200 though each of them fails.
- All teams' writers share one allowance of memory.
- `cluster rebuild` through a node that is too old for the format level tries for 90 s before it says so.
- A killed `highest` seems to redo its finished searches.
- A call with many runs that has too many entries gets 413 without asking larger nodes.
- After a holder with two damaged snapshots had restarted, `under_replicated` was once still 1 after 40 s.
- Under a load of 200, `scripts/test-image` failed on ZooKeeper's line "Unsuccessful handshake".

## Leads that did not show

Those that showed have their files in [bugs](bugs).

| lead | how it was tried |
| --- | --- |
| runs [seemed to lack a copy](promise-checks.md#the-last-checks-of-31) after a rebuild | with the present count, all had three after [each of three rebuilds](audit-of-4.md), two of them in zones. Those had up to 3,500 runs, and the first audit 34,000 |
| `?proofs=true` on a small node | 3.0 gave 200 for 2 million events on a heap of 448 MB |
| long-dead fingerprints hide a thin surge | they add nothing to the latest nights' rate (`RegressionsTest.fingerprintsThatAreLongDeadHideNoSurge`), and lower the test's level only by their number |
| a rare bug's failures of several questions are not judged together | `follows_from` makes them one fingerprint, and `--resolve` closes a whole issue: the simulated months then miss no return |
| formula cells in CSV | a real export escapes them |
| a token's expiry | there is none. A revocation held across paused and killed nodes |
| secrets in a backup | by reading, and in the first 512 KiB of one |
| a step of an order has no bound in bytes | by reading: it has one |
| texts of any length in issues and rejections | by reading, `NightCheck` bounds the former. A rejection's `file` is now cut like its message |
| a crash after the gate's call loses its webhook | by reading: events are stored before the reply |
| `RunRoutes.logs` unpacks seekable zstd | by reading: that is how `submit` sends a tar, which comes back byte for byte |
| a bucket's 403 for a missing key | by reading: it gives 503, and is never taken for absence |
| `/readyz` from 50 nodes on | in simulation |
| `verify` confirms an `avoidable` of a `for` whose schedule was deleted | by reading: the checker then decides that binding itself |
| `--accept ''` once found no batch in doubt, five seconds after one had been | on four real nodes it says "no batch … is in doubt" also when it has just ended the doubt: that is its result, and not what it found |
| a running node's promised retention is stale after a restore | three keepers with 10 s were restored from a backup that did not know a fourth node's hour. That node, which ran throughout, promised it again, and a new run was there after 70 s. Before the promise a run had gone in 11 |
| a hard `linearizable` breaks the pace of a budget | 20,000 operations of 50 clients took 7, 11 and 20 s of one busy core with budgets of 0, 500 and 1,500 million steps. That is 9 s for 1,000 million, as promised, after the free steps |
| a run's second expiry cancels its open job | by reading: `RunExpiry` does so on purpose, after a second full retention. The check is then `cancelled`, which is no verdict |
| blank nodes on a bucket that has runs but no archive | three real nodes, started twice, answered only 503 |
