# Before 3.0: a bucket, a rolling upgrade, and the old reproductions

Somebody who wrote none of the product made these runs, on a shared machine. The findings are model-reviewed. [The decks on disks](promise-checks.md) have their own entry.
`--pace 4` makes the clients' pauses four times as long, which the machine's load asked for. The commit is the program's.

## First runs

On six cores, each without the attacks.

| commit | command | load | calls, faults | result |
| --- | --- | --- | --- | --- |
| `801f7b2c` | `run --ceph --faults 0 --recovery --seed 102101` | 6 to 160 | 59,692, 7 | 36 of 36. The first whole recovery deck on a bucket |
| `801f7b2c` | `upgrade --seed 102102 --pace 4` | 49 to 83 | | **failed by its set-up**, and stopped. The level never rose, since a class that was not compiled again had the old constant |
| `801f7b2c` | the same | 40 to 86 | 9,691, 10 | **34 of 36**: a bug, and a mistake of the audit, both below |
| `801f7b2c` | `run --ceph --deck second --seed 102103 --pace 3` | 42 to 77 | 6,922, 13 | 34 of 34. Overlaid faults then counted towards a deck's length, so two kinds were left out |
| `0249cb88` | `run --ceph --deck bursts --teams --seed 102104 --pace 4` | 43 to 70 | 34,217, 9 | 35 of 35 |
| `0249cb88` | that `upgrade`, after the fix | 43 to 60 | 9,840, 10 | 36 of 36 |
| `0249cb88` | `run --ceph --kinds lossy_network flood_and_loss --faults 3 --seed 102105 --pace 4` | 44 to 53 | 960, 3 | 27 of 27 |
| both | 156 of the 163 reproductions | up to 160 | | 147 kept, 19 of them once carried over. The rest were as in the last run. Three failed at first because their copy of the repository lacked the libraries' sources, and one by a slip in carrying it over |

## The rolling upgrade

Only `LeaderDutiesTest` had raised a format level, in a simulation in which no row changes. [`audit upgrade`](../audit/README.md#a-rolling-upgrade) now does it with real nodes. CI does not run it.

**The level rose while an older node was only paused.** Four of five nodes were upgraded, and the fifth was stopped for 26 s. It came back refused. Nothing was lost, but an outage early in an upgrade could have shut out every node that was still to come.
The leader went by the members that had a session. Since `d2321c0f` a node that is down counts for an hour. To count it for good would keep the level down wherever nodes come back under new names.

The audit also blamed two restarts for silences of 11 s and 188 s. Both times its next step had killed that node within half a second. Each step now ends with an upload to every node. The limit is the same, and somebody else has checked the change.

Two blemishes remain. No call or metric shows the level, so an operator can't see whether a node may still be taken back. And an older version's `cluster rebuild` tries for a minute and exits with 4, though its message names the level.

## Are the tests as strict as at `5939ae0c`?

| test | finding |
| --- | --- |
| `scripts/test-upgrade` | much wider, but **it had lost its load**. No client uploaded during the upgrade, no planted verdict was compared, and `verify` saw no proof of an older engine's verdict. `upgrade/night.py` has these again, with the same runs, on three nodes where there were five. They passed at once |
| its meant differences | those for the batch `doomed`, and for `aged` under its own suite, took any value. They now name it: no run counts in the first, and the expired failure does in the second. The others still take any value |
| `IssuesTest`, after a catalog has gone back | **looser**: it repeated the read after the rebuild, and no longer asked for `muted` or for a write. Restored |
| `FullCatalogTest` | **narrower**: no real node refused a suite any more. It now fills the 256 MiB, in the same heap of 96 MB |
| `DurabilityTest`, `SpreadSearchTest`, `ObjectStoreTest`, `LateCallsTest`, `NightlyHabitsTest` | no limit, wait, workload or seed is looser. They follow new names and [new rules](retired-reproductions.md) |
| `JobFaultsTest`, `JoiningAndLeavingTest`, `DrainCommandTest`, `StoppingWorkTest`, `GreedyCallersTest`, `SmallHeapTest`, `FailedQuestionTest`, and the helpers that hold their waits | unchanged |

## The final program

On twelve cores. `ec88d8bc` and `5625d881` have the same nodes. Only the first run had the attacks.

| commit | command | load | calls, faults | result |
| --- | --- | --- | --- | --- |
| `ec88d8bc` | `run --ceph --seed 102201 --pace 3`, with each kind of the first and third decks once | 23 to 138 | 18,352, 42 | **37 of 38**: `every_node_resumes_in_time`, which counts against P75. See below |
| `ec88d8bc` | `run --ceph --faults 0 --recovery --seed 102202 --pace 4` | 62 to 138 | 40, 0 | **failed** before any fault: its first five seconds had too few calls for `the_audit_saw_work` |
| `ec88d8bc` | `run --ceph --deck bursts --teams --seed 102204 --pace 4` | 32 to 121 | 31,635, 9 | 35 of 35 |
| `5625d881` | seed 102202 with each kind of the second deck in place of `--faults 0`, which somebody else found stricter | 21 to 40 | 25,798, 21 | 38 of 38 |
| `5625d881` | `upgrade --ceph --seed 102205 --pace 4` | 21 to 30 | 11,225, 10 | 36 of 36 |

The broken rule saw a silence of 24.3 s after a kill. That kill was part of `failing_question`, which killed all nodes 6 s later. Each of the four survivors had acknowledged an upload within 3.1 s of it,
but three had no further one before that outage, which the rule then counted too. So this looks like the audit's mistake. The rule is unchanged, and the run was not repeated.

Of the 163 reproductions, 153 kept their promise on these two commits. Those that had been [carried over](retired-reproductions.md#second-review) ran in that form.
So did `late-upload-undoes-delete`, now with one stuck upload at a time: a node at which two are stuck passes the third on, and rightly answers 201. Nobody else has checked that change.

| the others | |
| --- | --- |
| have no script | `orphan-manifest-never-removed`, `preempted-check-waits-five-minutes`, `stopping-node-begins-new-checks`, `checker-tests-miss-planted-bugs` |
| [can't be set up](retired-reproductions.md) | `read-mixes-two-runs`, `edited-backup-destroys-runs`, `edited-backup-changes-suites`, `new-bug-blamed-on-common-issue`, `upgrade-old-peer-rejects-sound-logs` |
| failed | `restored-store-never-binds` |
| had not ended in time | none |

`restored-store-never-binds` exited with 1 in the first runs, [as is meant](retired-reproductions.md#recovery).
