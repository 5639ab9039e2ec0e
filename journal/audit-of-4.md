# The audit of 4.0

Since the redesign, only the short form and the workers' deck had been run. So the audit first went through its forms at a slow pace, to find what was broken, and then through the decks at full pace.
Each command follows `python3 audit`. "36 of 36" counts the rules that the record tried. No run was repeated with its seed.

## At full pace

The product is that of `d24760fa4` in all; `c5ece2260` changes only the audit. Nothing else used the machine. Four audits ran side by side, each on 8 of 32 cores, at a load of 85 to 140.
The next one began on the same cores while the last still read back, so up to six were alive at once.

| seed | `run --seed SEED` with | calls, faults | result |
| --- | --- | --- | --- |
| 4201 | `--deck first --workers 2 --teams` | 63,688, 45, and 645 attacks | 40 of 40 |
| 4202 | `--deck third --workers 2 --recovery --zones 3 --nodes 6 --no-attacks` | 24,195, 12 | **35 of 36**: `only_a_failure_of_the_tool_is_failed`, below. So its recovery deck was left out |
| 4203 | `--ceph --deck first --workers 2 --teams --no-attacks` | 41,686, 57 | 37 of 37 |
| 4204 | `--deck archive --no-attacks` | 75,432, 8 | **34 of 35**: `no_job_is_lost`, below |
| 4205 | `--ceph --deck third --workers 2 --recovery --no-attacks` | | stopped before its first fault, since it had the flaw of seed 4202 |
| 4206 | `--workers 2 --recovery --zones 3 --no-attacks --kinds failing_question worker_killed` | 44,559, 8 | 38 of 38. A first start with wrong options was stopped before any fault |
| 4207 | `--deck second --no-attacks` | 5,947 runs, 18 | **no pass**: time ran out as it read back, after all its faults |
| 4208 | `--deck bursts --no-attacks` | 46,363, 11 | **31 of 32**: `no_job_is_lost`, below |
| 4209 | `--ceph --deck third --workers 2 --no-attacks --kinds hung_disk warm_rolling_restart failing_question second_cluster` | 2,207 runs, 4 | **no pass**: the same as 4207 |
| 4210 | `--ceph --workers 2 --no-attacks --kinds all_disks_full catalog_lost burst_and_kill flood_and_loss` | 27,911, 4 | 33 of 33 |

Seeds from 4206 on ran on `c5ece2260`. The five audits on disks that ended also had their nodes' protocol checked, and it held.
The records of 4207 and 4209 were judged without the findings that need all to be read back, and without the two rules on silences. They break no other rule.

**Not run at full pace:** `--expiry`; the workers' deck as such, though 4201 has all its kinds; and on a bucket, the second deck, the bursts and the recovery deck, but for the four kinds of 4210.

## At a slow pace

These shared 8 cores, two or three at a time, on a busy machine: the load was 25 to 160. Seeds 4104, 4105, 4108 and 4110 used the runs and local reports of seed 4101, to save their preparation.

| commit | command | calls, faults | result |
| --- | --- | --- | --- |
| `54ea55972` | `run --seed 4101 --deck archive --teams --no-attacks --recovery --pace 2` | 17,559, 5 | **no pass**: stopped for lack of cores, and not read back. The record breaks only the three rules that need that, or the last night's webhooks |
| `54ea55972` | `run --seed 4102 --deck bursts --workers 2 --no-attacks --expiry --pace 2` | 7,518 runs, 16 | **no pass**: stopped likewise. No rule broken that needs no reading back |
| `54ea55972`, with workers on a bucket | `run --seed 4103 --ceph --deck third --workers 2 --no-attacks --recovery --pace 3` | | **no pass**: stopped as it began, and not judged |
| `cb8f5fe88` | `run --seed 4104 --no-attacks --pace 6 --kinds overload hung_disk warm_rolling_restart failing_question broken_links zookeeper_majority_frozen more_zookeeper_servers lost_reports restarts_with_one_down severed_links flood_and_loss` | 9,716, 11 | 38 of 38 |
| `cb8f5fe88` | `run --seed 4105 --ceph --workers 2 --no-attacks --recovery --pace 6 --kinds second_cluster kill_ceph pause_gateway most_nodes_destroyed worker_cut_off` | 15,558, 12 | **37 of 38**: `a_full_disk_says_so`, below |
| `23bea3105` | `race --seed 4106 --pace 2` | 32,554, 31 | 45 of 45. The long check took 161 s of its 180 |
| `23bea3105` | `recover --seed 4107 --pace 6` | 19,667, 19 | 32 of 32 |
| `23bea3105` | `run --seed 4108 --zones 3 --nodes 6 --workers 1 --teams --expiry --no-attacks --pace 8 --kinds drained_nodes_destroyed damaged_uploads zone_outage` | 2,408, 9 | 38 of 38 |
| `23bea3105` | `alone --seed 4109`, the trials with clusters but `earlier_versions` | | 13 of 13 |
| `23bea3105` | `upgrade --seed 4110 --pace 6 --teams` | 11,228, 10 | **40 of 41**: `no_node_exits_by_itself`, below |
| `23bea3105` | `alone --seed 4111`, the other trials but `building` | | 12 of 12 |
| `59abd61ba` | `large --seed 4112`, which has only one pace | 270 runs, 13 | passed; from upload to last verdict 10 s at the median, and 85 s at most |

The commits are named as they were before they were rebased.

## What broke

No record shows a lost run or a wrong verdict. The first of these is open.

- **Seeds 4204 and 4208: long searches had not ended within the 180 s after the last fault.** Each report got 200 with a question still `running`, so none was forgotten. [3.1 broke the same rule](promise-checks.md) in seed 510101.
  In 4208 there were 8, and the logs show that all ended within 90 s more. In 4204 there were 90, and **78 had not ended 13 minutes after the load had**; the oldest was then half an hour old.
  Its open jobs had grown from 9 to over 100 under the load. Afterwards its nodes ended about three long checks a minute and kept saving checkpoints, on cores that they shared with the closing reads and with seed 4209.
  So too much work is the likely cause. But that is no proof, and nobody has measured whether 4.0 gets through such a backlog more slowly than 3.1. Neither audit had workers; those that had some kept the rule.
- **Seed 4105: nodes within their disks' reserve answered 201.** They had sent the run on to the bucket, which P82 allows; 3.1 refused it, since some node had to check it first.
  The fault assumed that nobody can take a run when all disks are full. On a bucket it now requires those runs in the bucket, and the 503 at 6.5% and 6% of free space. On disks it is still required at 8.5% and 6.5%.
  Making the product refuse would have kept the fault as it was, and gained users nothing.
- **Seed 4202: two runs never showed a failed question.** Only the nodes were restarted with `CUTCHECK_FAIL_QUESTION`, and a worker's log shows that it decided both. The fault now restarts the workers too. The rule is unchanged, and held in seed 4206.
- **Seed 4110: a paused node exited with 129,** which is SIGHUP. Its log shows that it woke 10 s into a pause of 27 s, and handed over in order. That was the second in which the shell that had started the audit ended.
  So the signal most likely came from outside, but its sender was not seen, and the form was not run again.

## What else changed in the audit

- `overload` still expected 256 ad-hoc queries on one node, and excused those that another node had stolen, by log lines that are gone. The limit is now 256 for each node, in one queue. The rule requires that, and excuses none.
- `--ceph` had refused `--workers`. Half of them now read straight from the bucket.
- Disks are listed by `find`. A look at 3,700 runs had taken 30 s beside the clients' threads. The gain was not measured alone, and a first look, which reads every file, is still slow.

## What the audit does not try

Its own uploads are plain ones of JSON logs, and it has no rule on receipts. [The independent check](promise-checks.md) has those. Its faults of "the leader" strike ZooKeeper's; only `leader_killed_in_a_deletion` aims at the catalog's.

## For the next time

At full pace an audit takes 15 to 40 minutes, of which reading back takes up to 12, and as much as 6 more after each rebuild. Eight cores hardly keep up with its searches, so give each audit more, and start none beside one that reads back.
In seed 4105 one search resumed from the same checkpoint twelve times before it saved another. Whether such losses add to the backlog is not known.

The searches are no dearer than in 3.1. One such run's suite took 26.9 s of CPU in a local `check`, and 25.3 s with 3.1, in the same steps, most of them the checker's.
So the 90 of seed 4204 could need up to 300 s of all its eight cores, where the rule allows 180. That fits overload, but the deck was not run again on more cores.
