# Checks of the promises

[The list](../docs/promises.md) has the 98 promises of `54240ace` and those that 3.0 added. [The races](../audit/README.md#races) hold a record against it, and were written and run by
somebody who wrote none of the product. Their first form, with 16 faults and 32 rules, found P5, P8, P9, P52, P54, P66 and P84 broken at `54240ace`. It is kept unchanged outside the
repository, and is `check` below. `python3 audit race` has all its faults and rules, and more of each.

A run that fails is a bug, and is not repeated until it passes. This is every run since the fixes began.

## Runs

Each but `alone` had five nodes as processes, on 4 cores of 32, or from run 10 on 5. Builds and other clusters shared the machine, and the load average, at the run's start and end, is the whole machine's.
Every command also had `--dir`, and named the commit's launcher. Runs 11 to 13 had that commit's program, and the audit as it became in `bb0d5480`.

| | commit | command | load | calls, faults | result |
| --- | --- | --- | --- | --- | --- |
| 1 | `a46c54df` | `check --seed 38001` | 40, 37 | 14,015, 16 | **P84 broken** |
| 2 | `a46c54df` | `race --seed 38002 --only late_drain drained_nodes_destroyed other_id_at_an_address other_flags machine_of_three_nodes_lost keeper_once_alone edited_backup large_night flood_of_queries flood_of_strangers long_check_in_little_memory short_pause catalog_lost disk_from_before_the_rebuild` | 35, 30 | 10,446, 8 | **P80 broken**, which ended it. **P43**, by the client's mistake |
| 3 | `9ba9592a` | `race --seed 38003 --skip keeper_once_alone` | 33, 58 | 14,940, 9 | **P55 and P75 broken**. Stopped by hand, since each fault took minutes |
| 4 | `fd3dd89d` | `race --seed 38004 --only drained_nodes_destroyed kill catalog_lost disk_from_before_the_rebuild` | 51, 87 | 3,015, 4 | none broken |
| 5 | `54240ace` | `race --seed 38005 --only late_drain other_id_at_an_address machine_of_three_nodes_lost edited_backup large_night short_pause other_flags` | 78, 71 | 2 faults | **broken**, as it should be. Stopped by hand, when a report had been 500 for four minutes |
| 6 | `e25f265d` | `race --seed 38006 --skip keeper_once_alone` | 66, 75 | 21,005, 15 | none broken so far. Stopped by hand for lack of time, so nothing was read back: **no pass** |
| 7 | `9e26ea7c` | `check --seed 38007` | 66, 54 | 14,189, 16 | **P84 broken** |
| 8 | `9e26ea7c` | `race --seed 38008 --only keeper_once_alone other_flags other_id_at_an_address` | 54, 42 | 3,841, 3 | none broken |
| 9 | `f5e33eaa` | `check --seed 38009` | 10, 35 | 13,719, 16 | none broken |
| 10 | `0da6cb1d` | `race --seed 38101`, with all the 28 faults that it had | 4, 50 | 51,449, 28 | **P6, P72, P55 and P75 broken**, by two limits on time |
| 11 | `0da6cb1d` | `alone --seed 38102` | not noted | 196 cases | none broken. It still lacked the case of P23 that was known to fail |
| 12 | `80154aef` | `run --seed 38103 --kinds broken_links flipped_bits unread_damage lost_reports full_disk machine_gone more_zookeeper_servers overload crash_point failing_fsync failing_fsync_of_most kill_most truncated_files --expiry --pace 1.5` | 46, 51 | 17,842, 20 | none broken. It had its count of faults before `machine_gone` and `more_zookeeper_servers` came up |
| 13 | `fc00ec4b` | `race --seed 38104 --only kill catalog_lost catalog_lost_with_nodes_absent most_keepers_lost catalog_restored` | 84, 69 | 6,074, 5 | **P84 broken** |
| 14 | `9bb3a523` | `check --seed 38105` | 65, 33 | 12,686, 16 | none broken |
| 15 | `695f2bcf` | `run --seed 38106 --ceph --kinds kill_gateway most_nodes_destroyed second_cluster machine_gone --faults 4 --recovery --pace 2` | 31, 41 | 45,751, 11 | none broken |
| 16 | `9bb3a523` | `alone --seed 38107`; and the contract's reference, `oracle.py fuzz --seed 38108 --rounds 10`, with and without `--extended` | not noted | 197 cases; 40,000 verdicts | none broken. At `54240ace`, `alone --seed 38102` finds P23 broken, and nothing else |
| 17 | `6611a470` | `race --seed 38109 --only long_check_in_little_memory catalog_lost_with_nodes_absent` | 37, 47 | 3,512, 2 | none broken |
| 18 | `a4404767` | `race --seed 38110 --only most_keepers_lost catalog_restored` | 58, 70 | 2,926, 2 | **P84 broken** |
| 19 | `1cde85eb` | `check --seed 38111` | 70, 74 | 13,075, 16 | none broken |
| 20 | `2772ea2c` | `check --seed 38120` | not noted | not noted | none broken |
| 21 | `5d77bf8e` | `midsize.py`, seed 560001, 200 runs | not noted | 56,300 comparisons | all passed |

Runs 20 and 21 were started by one of the authors. The next had 7 cores, and the nodes that their commands give them. `large` and the new trials of `alone` were as in `275e739a`, but where the result says otherwise.

| | commit | command | load | calls, faults | result |
| --- | --- | --- | --- | --- | --- |
| 22 | `2772ea2c` | `run --seed 4101 --faults 24 --pace 1.5 --kinds hung_disk warm_rolling_restart failing_question kill kill_leader kill_all pause pause_leader partition partition_leader power_loss power_loss_of_all machine_gone old_disk empty_disk slow_disk flipped_bits clock_jump crash_point flood` | 8, 71 | 17,908, 24 | none broken, in 12 minutes. At `54240ace` it broke `no_job_is_lost`, at a mean load of 68 and on shared cores |
| 23 | `2772ea2c` | `run --seed 7201 --deck all --recovery --nodes 9 --keepers 5 --zones 3 --expiry --faults 24 --pace 1.5` | 73, 77; at most 145 | 47,750, 25 in the first half | first half: none broken. Stopped by hand after 42 minutes, for lack of time, in the third of the six faults of recovery: **no pass** for recovery or expiry |
| 24 | `2772ea2c` | `alone --seed 38201 --trials tipping_events up_and_down waiting takeovers` | 73, 72 | 2,192 cases | **P37**, by the trial's mistake |
| 25 | `2772ea2c` | `alone --seed 38201 --trials tipping_events load_test_exits earlier_versions repair_of_busy_nodes --older` 1.0 and `54240ace` | 69, 82 | 2,217 cases | **P44 broken**. **P25**, by the trial's mistake |
| 26 | `2772ea2c` | `alone --seed 38201 --trials building earlier_versions --older` 1.0 and `54240ace` | 73, 62 | 47 cases | none broken |
| 27 | `2772ea2c` | `scripts/test-upgrade`, from 1.0 and from `54240ace` | 41, 125 | 230 and 168 runs | no fault. Each logged one error of ZooKeeper's `LearnerHandler`, in the last 5 s, about when its nodes were killed |
| 28 | `2772ea2c` | `large --seed 38203 --also` a healthy payments run and one with every bug, both of seed 38202 | 77, 65 | 299 runs, 13 | none broken, in 11 minutes. From upload to last verdict: median 10 s, longest 63 s |
| 29 | `cc56e903` | `alone --seed 38205 --trials load_test_exits` | 51, 54 | 9 cases | none broken |
| 30 | `cc56e903` | `run --seed 38204 --ceph --short --kinds kill_gateway kill_ceph pause_osd power_loss_of_all` | 51, 33 | 3,367, 4 | none broken, in 4 minutes. It is the short form, which excuses more: there was no time for every deck on Ceph |
| 31 | `cc56e903` | `run --seed 38206 --ceph --short --recovery` | 31, 57 | 16,251, 2 | none broken, in the short form. Its rebuild of 444 runs from the bucket took about a minute |

Runs 24 to 27 shared their cores with run 23, and run 29 with run 30. Run 32 was started by one of the authors, on 4 cores. Those after it had 7, but during runs 33 to 36 the whole CI was running on all of the machine's too.

| | commit | command | load | calls, faults | result |
| --- | --- | --- | --- | --- | --- |
| 32 | `64bb35cc` | `race --seed 38110 --only most_keepers_lost catalog_restored` | 108 at its end | 3,184, 2 | none broken. It is run 18, after the fix |
| 33 | `9fb70473` | `check --seed 38301` | 87, 98; at most 173 | 15,290, 16 | **P85 broken**. By hand, **P60** too |
| 34 | `9fb70473` | `alone --seed 38302 --trials tipping_events earlier_versions --older` 1.0 and `54240ace`, in their stricter form | 102, 173 | 3,279 cases | **P25**, by the trial's mistake: it did not read `--[no-]certify` as two flags |
| 35 | `9fb70473` | the same, with that mended | 173, 134 | 3,279 cases | none broken |
| 36 | `948cf0f1` | the command of run 22, with seed 4101 | 90, 31 | 20,657, 24 | none broken, in 17 minutes. `no_job_is_lost` held for 3,065 jobs |
| 37 | `85ce3651` | `race --seed 38303 --only kill healthy_rebuild catalog_lost catalog_lost_with_nodes_absent most_keepers_lost catalog_restored` | 31, 9 | 6,370, 6 | none broken. Its healthy rebuild came early and took 4 s, so it says little of run 33's bug |
| 38 | `85ce3651` | `check --seed 38301` | 7, 28 | 11,120, 16 | none broken. It is run 33, after the fix, but at a much lower load. The healthy rebuild took 26 s, at its first try |
| 39 | `2d63804f` | `check --seed 38301` | 36, 77; at most 134 | 13,504, 16 | none broken. It is run 33 again, after the fix and under load. The healthy rebuild took 80 s, at its first try and a load above 100 |
| 40 | `2d63804f` | `check --seed 38302` | 36, 46; at most 134 | 13,918, 16 | none broken. Its healthy rebuild came early, and took 23 s |

Runs 39 and 40 ran side by side, on 4 cores each, and were started by somebody who wrote none of the product. Their commit has the same program as `85ce3651`.
Runs 34 and 35 shared their cores with run 33, and a build and the start of run 37 with the last minute of run 36. There was no time for the long form of `--recovery`, which has **no pass** on disks since the fixes began, nor for `--expiry`, which has none since run 12.

Run 41 was started by one of the authors. Runs 42 to 57 were made by a new tester, who wrote none of the product, on 5 cores, mostly two clusters at a time. All are of `429873c2`.
`ledger` is that tester's own load and judge, which are not in the repository. On the audit's test hosts, six writers and four readers race on runs and batches, and three users edit suites. Writes carry `Cutcheck-Sent-At`, and a share of them (`--ghosts`) is delivered
again up to 60 s late. Clients go on through losses and rebuilds. The judge looks for a linearization of each run's calls, and holds verdicts against a visit of every cut. Its bucket is in memory. The last words of a command are its faults.

| | command | load | calls | result |
| --- | --- | --- | --- | --- |
| 41 | `check --seed 38304` | not kept | not kept | none broken |
| 42 | `check --seed 42001` | 1, 108 | 13,071 | none broken |
| 43 | `ledger --seed 42002 idle` | 41, 93 | 1,164 | none broken |
| 44 | `ledger --seed 42003 --retention 40 --zones 3 --nodes 6 zone clock long_pause lost kill_leader restored zone_wiped power` | 95, 90 | 9,689 | 7 alarms, by the judge's mistake: a pinned run stays in its deleted batch. Judged again, none |
| 45 | `ledger --seed 42004 --bucket b_flaky pause lost b_hang restored plain_destroyed all_destroyed b_down` | 106, 92 | 1,600 | **no pass**: stopped for a bug in the tester's bucket |
| 46 | `ledger --seed 42005 --old 54240ace --zones 3 upgrade upgrade kill upgrade upgrade upgrade lost restored` | 90, 88 | 6,361 | **broken**: [restore-drops-run-from-rejoined-batch](bugs/restore-drops-run-from-rejoined-batch.md). And a 2.0 node's summary showed half a batch |
| 47 | run 45 with seed 42006, and that bucket mended | 85, 95 | 6,908 | 1 alarm, by the judge's mistake: a 404 leaves a rejection too. Judged again, none |
| 48 | `ledger --seed 42007 --pace 0.7 --ghosts 0.3 restored pause lost restored rebuild lost_and_disk` | 94, 95 | 9,559 | **broken**: [late-call-passes-after-a-restore](bugs/late-call-passes-after-a-restore.md), [upload-during-rebuild-takes-deleted-binding](bugs/upload-during-rebuild-takes-deleted-binding.md) |
| 49 | `ledger --seed 42008 --bucket --retention 40 long_pause b_flaky restored clock lost b_hang` | 95, 99 | 7,096 | 1 alarm: a read saw an unanswered upload's check before its tag, which nothing forbids. So did runs 50 and 51 |
| 50 | `ledger --seed 42009 --old 1.0 upgrade upgrade upgrade upgrade upgrade idle restored lost` | 93, 76 | 12,368 | **broken**: [restore-hides-runs-of-an-upgrades-last-minute](bugs/restore-hides-runs-of-an-upgrades-last-minute.md), and runs that were deleted beside 1.0 nodes [came back](bugs/rebuild-advises-deleting-the-current-run.md) |
| 51 | `ledger --seed 42011 --ghosts 0 --pace 0.6 restored restored restored` | 91, 87 | 7,701 | **broken**: [batch-call-skips-runs-that-a-rebuild-returns](bugs/batch-call-skips-runs-that-a-rebuild-returns.md) |
| 52 | `ledger --seed 42012 --bucket --ghosts 0 --old 54240ace upgrade upgrade upgrade upgrade upgrade restored all_destroyed` | 76, 91 | 5,035 | **broken**, by its times as run 50 first was |
| 53 | `ledger --seed 42013 --retention 40 --zones 3 --nodes 6 --ghosts 0 old_disk restored stall cut empty lost_and_disk` | 97, 81 | 7,086 | **broken**: expired runs came back, which led to [replaced-disks-lose-manifests](bugs/replaced-disks-lose-manifests.md) |
| 54 | `ledger --seed 42014 --bucket --ghosts 0 --pace 0.7 restored b_flaky restored kill_leader power` | 87, 103 | 6,332 | none broken |
| 55 | `ledger --seed 42016 --pace 0.5 --ghosts 0.3 pause stall cut kill_leader power old_disk lost` | 70, 53 | 6,090 | none broken |
| 56 | 12 full-size payments runs of seed 42010 on three nodes, through a kill, a pause, a wiped disk and a lost catalog | 78, 95 | 588 verdicts | none wrong, and the same after the rebuild |
| 57 | `alone --seed 42015`, twelve of its trials | 86, 111 | 3,334 cases | none broken |

On an idle machine that tester's payments runs took 13.1 s (12.4 to 13.6), against 11.3 s (11.1 to 13.7) at `54240ace`, three times each in turn. So **P48's time is broken**, as a cost of the fixes, and its memory kept.
Other testers took the core, the clients and the operator's tools at the same commit, and each fix was then given to a new one. Their finds are among [the bugs](bugs), each of which says who found it.

After their fixes, yet another tester ran that load at `d046b862`, on 4 cores and two to four clusters at a time.

| | command | load | calls | result |
| --- | --- | --- | --- | --- |
| 58 | run 46 | 81, 148 | 8,454 | none broken |
| 59 | run 48 | 40, 162 | 12,683 | none broken |
| 60 | run 51 | 160, 83 | 9,443 | none broken |
| 61 | run 50 | 150, 79 | 6,918 | **no pass**: stopped for lack of time. No run was hidden, but those deleted beside 1.0 nodes still came back |
| 62 | `ledger --seed 43001 --old 1.0 upgrade upgrade kill upgrade kill_leader upgrade upgrade kill_leader idle` | 40, 78 | 7,203 | **broken**: [summary-calls-a-deleted-run-unchecked](bugs/summary-calls-a-deleted-run-unchecked.md), since fixed |

Run 63 was started by one of the authors, at `429873c2`, on 5 cores that builds shared at times. The load was 3 at its start, mostly 60 to 150, and 34 at its end, 109 minutes later.

| | command | calls, faults | result |
| --- | --- | --- | --- |
| 63 | `run --seed 42101 --ceph --deck all --recovery --pace 2` | 174,253, 54 | 40 checks kept, and **one broken**, by a limit on time: [rebuild-from-a-slow-bucket-is-late](bugs/rebuild-from-a-slow-bucket-is-late.md) |

Runs 64 to 66 are of `e2f9f2d0`, side by side on 5 cores each, by somebody who wrote none of the product. The load was 45 at their start, and over 150 at times.
Four fixes came later: three of how issues count failures in doubt, and one of how a bucket's manifests are read. These runs try neither issues nor buckets.

| | command | calls, faults | result |
| --- | --- | --- | --- |
| 64 | `check --seed 44001` | 16,932, 16 | none broken |
| 65 | `check --seed 44002` | 14,891, 16 | none broken. The healthy rebuild exited with 4 once, and its repetition with 0 |
| 66 | `check --seed 44003` | 15,658, 16 | none broken |

Healthy rebuilds took 139 to 262 s at that load. No long audit on disks, and none with expiry, was run after `429873c2`.

Runs 67 to 75 are of `2728ba34`, by somebody who wrote none of the product, on 5 cores that two or three clusters shared. `ledger` is the racing load of runs 49 and later, here also with random runs and queries, and nights.

| | command | load | calls | result |
| --- | --- | --- | --- | --- |
| 67 | `check --seed 45001` | 3, 118 | 16,683 | none broken |
| 68 | `ledger --seed 45002 --old 1.0 --pace 1.5 upgrade kill upgrade pause upgrade kill_leader upgrade upgrade idle power` | 26, 171 | 5,874 | **broken** once, by a node that still ran 1.0: [a run was called unchecked](bugs/summary-calls-a-deleted-run-unchecked.md) |
| 69 | `ledger --seed 45003 --pace 1.5 kill full drain flipped no_reports links all_full lost` | 157, 132 | 7,044 | none broken |
| 70 | `ledger --seed 45004 --old 1.0 --retention 40 --pace 1.3 upgrade upgrade pause upgrade upgrade upgrade idle clock kill_leader` | 128, 114 | 5,717 | as run 68 |
| 71 | `ledger --seed 45005 --bucket --pace 2 b_flaky rival kill_leader taken restored` | 108, 92 | 5,867 | none broken |
| 72 | `run --seed 45006 --pace 2.5 --faults 3 --kinds overload damaged_uploads broken_links` | 88, 60 | 14,832 | **broken** in time: 33 jobs missed the 180 s. Those that were traced were long searches, and one ended after 18 minutes. It was not repeated on idle cores |
| 73 | `alone --seed 45007`, with 1.0 and 2.0 | 89, 114 | 19 trials | none broken |
| 74 | `ledger --seed 45008 --pace 3 replace crash restored five two_down fsync_fails pause` | 106, 134 | 5,654 | **broken** in time, and stopped: [a node was not ready](bugs/starting-node-waits-for-slow-exports.md) |
| 75 | `ledger --seed 45009 --old 1.0 --pace 2 upgrade upgrade upgrade upgrade upgrade restored` | 149, 89 | 7,086 | **broken**: [runs that 1.0 had deleted came back](bugs/rebuild-revives-what-version-one-deleted.md) |

Runs 76 to 79 are `run --seed N --deck all --recovery --nodes 9 --keepers 5 --zones 3 --expiry --faults 24 --pace 1.5`, started by one of the authors, on 6 cores that were shared, at a load of 100 to 170.
Each broke the limit on [a node's start](bugs/starting-node-waits-for-slow-exports.md), and so ended before its recovery deck. Runs 78 and 79 each came after a change for that.

| | seed | commit | result |
| --- | --- | --- | --- |
| 76 | 5101 | `2728ba34` | 6,863 calls and 8 faults; 38 checks kept |
| 77 | 5102 | `897775ca` | 32 checks kept. Two long searches also missed their time, and ended later |
| 78 | 5102 | before `7b30f793` | stopped, with no last reading |
| 79 | 5102 | `7b30f793` | it passed the fault at which the last two had failed, and failed at the next. Its last reading found every run, and 34 jobs unfinished. It was stopped then |

Runs 80 to 82 are the saved check at `3bb925fd`, by somebody who wrote none of the product, at a load of 80 to 200. By mistake, nodes that were restarted late ran `8c7acb04`.

| | command | calls, faults | result |
| --- | --- | --- | --- |
| 80 | `check --seed 46001` | 14,389, 16 | **broken**, P54: [refused-upload-keeps-a-run-of-a-deleted-batch](bugs/refused-upload-keeps-a-run-of-a-deleted-batch.md), since fixed |
| 81 | `check --seed 46002` | 16,081, 16 | **broken**, P49, P56, P57 and P61: the same, in the two findings of three that were read |
| 82 | `check --seed 46003` | 8,545, 9 | **no pass**: that mistake made a launcher build for 100 s, and its node missed P80's limit |

Runs 83 to 85 are the saved check at `03a1b12d`, by somebody who wrote none of the product, at a load of 50 to 230, on seeds 46001, 46002 and 47001. Each had 16 faults and over 14,000 calls, and **none broke a promise**. Only tests and documents have changed since.

Run 86 is `run --seed 5103 --ceph --recovery --faults 10 --pace 2` at `c3eae1ec`, on 5 shared cores at a load of 70 to 180, with 77,811 calls. It kept 36 checks, among them those of runs, jobs and verdicts.
**Two were broken**, since [a rebuild outlasted its 600 s](bugs/rebuild-from-a-slow-bucket-is-late.md), and the nodes were not ready in time.

Run 87 is the command of runs 76 to 79 with seed 6101, at `2bb8368e`, on 7 cores of its own, at a load of 60 to 125. It had 31,768 calls and 8 faults, and kept 34 checks.
**Two were broken**: [a node was ready after 126 s](bugs/starting-node-waits-for-slow-exports.md), and [45 long jobs were late](bugs/turns-discard-the-checkers-work.md). It was stopped after its last reading, so it is no pass for recovery or expiry.
Two more with that seed were stopped early and not judged: one for a profile, and one with 2.0's nodes, which started much faster and had as many long jobs waiting.

Run 88 is the saved check, `check --seed 77123`, at `2bb8368e`, by a tester, at a load of about 100. It had 7,177 calls and 13 faults. **P80 was broken**: [a restarted node was not ready in 120 s](bugs/busy-run-is-not-repaired.md), since fixed.
That stopped it before the loss of the catalog, so it is no pass for a rebuild, nor for every job's end. No other rule was broken.

Runs 89 to 97 were made at `2bb8368e` by a tester who wrote none of the product, on five cores, at a load of 40 to 250. Those that don't name a program are `python3 audit`.

| | command | calls, faults | result |
| --- | --- | --- | --- |
| 89 | the saved `check --seed 48001` | 14,414, 16 | none broken |
| 90 | `race --seed 48003 --only late_drain drained_nodes_destroyed other_flags edited_backup large_night flood_of_queries flood_of_strangers catalog_lost_with_nodes_absent most_keepers_lost catalog_restored` | 16,745, 10 | none broken |
| 91 | `large --seed 48002`, with two payments runs | 69 full-size runs, 13 | none broken |
| 92 | `run --seed 48004 --ceph --kinds most_nodes_destroyed kill_gateway second_cluster machine_gone --faults 4 --pace 2` | 10,931, 4 | none broken |
| 93 | `alone --seed 48005 --older` 1.0, in two parts | 3,439 cases | none broken |
| 94 | `run --short --nodes 5 --seed 48006 --kinds damaged_uploads broken_links flipped_bits lost_reports full_disk --faults 5 --pace 2` | 5,700, 5 | none broken, in the short form |
| 95 | `oracle.py fuzz --extended --seed 48007 --rounds 5` | 10,000 verdicts | none wrong |
| 96 | the tester's own cases of P95 | 279 | 15 alarms, all for `Host: evil%2eexample`. A browser would decode that before it sends it, so they were taken for the case's mistake. No browser was run |
| 97 | six known issues, on real nodes | | **five showed**, and broke P9, P43, P53 to P55, P57, P61 and P87. Two of them have been fixed since, one only in part |

That tester counted 88 promises kept, those eight and P48's time broken (12.2 s, against 10.7 at `54240ace`), and P10 untried.

Runs 98 and 99 are `recover --seed 611`, and `--seed 612 --pace 10` with the other ten recipes, at `2bb8368e`, by another tester. The second kept its 31 checks. The first is **no pass**: its recipes worked, but it was stopped in the tenth, whose reading had taken five minutes at a load of 188.
That tester carried out most recipes by hand too, under load, and upgraded from 1.0, 2.0 and `2728ba34`. Not tried were a tree that an earlier version has split, and a bucket that another cluster has taken.

Run 100 is run 87's command at `8af377c0`, after the fix of the start, on 7 cores that other work shared in part, at a load of 40 to 170. It had 42,785 calls and 16 faults, every node came back in time, and it kept 33 checks. **Three were broken:**

- [62 long jobs were late](bugs/turns-discard-the-checkers-work.md).
- With one node paused, the last of the others acknowledged an upload after 10.5 s, where 10 are allowed. Why was not established, and no test shows it.
- While links were broken, the count of copies found two of one run, which ended the faults. That count read the nine disks in turn, for 60 s. Meanwhile the run's third copy moved four times, and at last from a disk that was read late to one that was read early.
  So by the logs it had three throughout. Those moves are wasted work: a node that reached the cut-off one gave the run back to it, to keep the zones apart.

The recovery deck was left out for that, and the run was stopped before its expiry.

Runs 101 to 103 are the saved check at `8f4cb7fc`, by somebody who wrote none of the product, on five cores each, at a load of 35 to 160, with seeds 49001 to 49003. Each had 16 faults and over 13,000 calls, and **none broke a promise**.
One fix [has followed](bugs/repeated-deletion-lets-shared-runs-come-back.md).

An earlier `run --seed 4101`, at `884f7ef0` on 7 cores, had kept all its 37 checks.

## What they found

- **Run 1, P84.** Five names were deleted while their uploads waited on a stalled disk, and came back after the catalog was lost:
  [abandoned-upload-outlives-its-deletion](bugs/abandoned-upload-outlives-its-deletion.md). It was a hole in the fix of late uploads. In run 7, after the fix, none came back.
- **Run 2, P80.** A node that ran alone for 3 s took a copy from its old cluster, and was never ready in that cluster again:
  [keeper-once-alone-splits-the-cluster](bugs/keeper-once-alone-splits-the-cluster.md). It was a hole in that fix. Runs 3 and 6 left the fault out, since it ends a run. Run 8 passed it, after the fix.
- **Run 2, P43,** was no bug. The client gave a question's failures labels of different lengths. A label is a part of a fingerprint, so the second night's failure was rightly new, as the
  digests in the record show. Now a suite's runs have one label. The rule is unchanged.
  Somebody else has since checked that change, and found it as strict. The five labels do give five keys, and by [the rules](../docs/issues.md) a new key in so small a night is a new issue.
  The false alarm was an exit code of 1, and every night that had to fail a gate still has to. Neither client tries an old question that fails under a new label.
- **Run 3, P55 and P75.** Two mutes took 146 and 175 s, and edits of suites 30 times as long as before: [edits-export-all-shared-records](bugs/edits-export-all-shared-records.md). A fix had caused it.
  The rule that a call is answered within 120 s was added for this, and the record judged again. In run 6, after the fix, the median edit took 0.1 to 0.9 s.
- **Run 5** shows that the new faults can find old bugs: `node-confirms-copy-for-another`, `digest-omits-a-suite` and `emoji-in-reason-breaks-reports`. The other new faults have
  not been tried on `54240ace`, so only doctored records show that their rules can fail.
- **Run 7, P84.** A run with 2,100 queries was deleted 18 s before the catalog was lost. One node still had its logs, and the rebuild made a run of them alone. Deletions are only in the
  catalog: [rebuild-forgets-acknowledged-calls](bugs/rebuild-forgets-acknowledged-calls.md), which was open at that commit.
- **Run 9** was started by one of the authors, on the last commit that changed code. It did not meet the cause of run 7, which was still there.
- **Run 10, P55 and P75.** An upload was tried for 168 s: [repeated-upload-waits-behind-protected-work](bugs/repeated-upload-waits-behind-protected-work.md). A fix had caused it.
- **Run 10, P6 and P72.** A long check ended, rightly, after 275 s, where 180 are allowed. The checker's search was begun ten times: [turns-cut-up-protected-work](bugs/turns-cut-up-protected-work.md).
  For 80 s of that time another cluster was on the same cores. In run 17, after both fixes, the check took 51 s. It had one other long search beside it there, and two in run 10.
- **Run 13, P84.** The two losses of the whole catalog broke nothing. A catalog that had gone back in time was served until its rebuild: a suite was 404, a list lacked a run, a deleted run was back, and a `DELETE`
  was undone. By hand, that gave two false passes: a gate without its batch's failed run, and a run that was checked against its suite as it was before an edit.
  See [restored-catalog-passes-without-its-runs](bugs/restored-catalog-passes-without-its-runs.md), and for what is left, [restored-catalog-is-read-until-rebuilt](bugs/restored-catalog-is-read-until-rebuilt.md).
- **Run 18, P84.** An ad-hoc query that had been answered was 404 until the rebuild, which is that open bug. By hand, the second false pass was gone, and there was a third: an issue that had been unmuted was muted again.
  At `f332ff57` that was gone too. That commit changed the store twice after run 19, and has had no run.
- **Run 23.** The first half is the record up to the end of its reading back, judged by `audit check`; the nodes' protocol logs were not checked. The whole record breaks `no_trace_is_lost` and `no_job_is_lost`,
  since what was uploaded after that was never read back, and no other rule. On these cores a drain of two nodes took 205 s, and a backup of 9,723 runs had returned only 198 s into its fault.
- **Run 25, P44.** `load-test` exited with 3 for a question on which the tool had failed: [load-test-takes-failure-for-incomplete](bugs/load-test-takes-failure-for-incomplete.md). Run 29 is after the fix.
- **Run 24, P37, and run 25, P25,** were no bugs. One trial compared a reason's values, which are text, with numbers, and wanted a line for the state before any event, which has line 0.
  The other took 1.0's general help for that of `load-test`, which 1.0 lacks. Both were mended by their author, and [checked by somebody else](#checks-that-were-changed).
- **Run 33, P85.** A rebuild of the healthy cluster exited with 4 twice, after about 100 s each. Its last step removes the bindings of deleted batches, and an upload into a later batch of that name had overtaken it.
  A fix had caused it: [restore-binds-the-wrong-version](bugs/restore-binds-the-wrong-version.md). By hand, on one node, that step also removed a live binding, which breaks P60: a batch was deleted and filled again,
  the one run that had used the suite was deleted, and the suite edited. After a rebuild the batch's next run was asked the edit. Without the rebuild it was asked the batch's version.
  See [rebuild-frees-a-live-binding](bugs/rebuild-frees-a-live-binding.md). At `85ce3651`, after the fix, that case by hand kept the version.

Run 6 was also slow in ways that break no rule, and whose cause was not looked for. A rebuild of the healthy cluster took 100 s, and a second had not ended after two minutes. The issues of a suite with one run took up to 7 s.

## The promises

By runs 10 and later, which were at different commits. "Kept" means that no record showed a breach of the parts that the rules try. For P58 that is the retention's 30 s and one node's flag, for P72 only that a long check ends,
and for P89 only a replacement. `alone` has a few cases of each of its promises: of P31 no times, of P45 no OTLP, of P46 only Python, and of P97 only the page's policy.

| | promises |
| --- | --- |
| broken by a known issue, below; kept in all else that was tried | P5, P8, P9, P25, P43, P49, P50, P52 to P58, P61, P74, P79, P80, P84, P85, P87 |
| broken by testers at `429873c2` or later, and fixed, but for those known issues | P6, P8, P9, P21, P33, P43, P45, P46, P49, P50, P52 to P54, P56, P57, P59 to P63, P80, P82, P84, P85 |
| broken in its time, as a cost of the fixes | P48 |
| broken in runs 13 and 18, between a restore and its rebuild, and kept in runs 32 and 37 | P8, P52, P53, P56, P84 |
| broken in run 33, and kept in runs 37 to 40 | P60, P85 |
| broken in run 10, and kept in run 17 | P6, P55, P72, P75 |
| kept in runs 10 to 40; see the first rows for what was found later | P1 to P4, P7, P11 to P24, P26 to P36, P38, P40 to P43, P45, P46, P49 to P51, P57, P59, P61 to P67, P69, P73, P76, P78, P81 to P83, P86, P88 to P98 |
| broken in run 25, and kept in run 29 | P44 |
| kept in runs 24 to 26 | P37, P39, P47, P68, P70, P71, P77 |
| tried only in part | P10 |

Of P25 it was not tried that `engine` changes whenever results do, nor of P37 the diagnosis's 10 s. P71 was allowed 30 s for its 6. Of P10, run 28 tried the size of a run, but not 20,000 runs or 1,000 machines.
For P48, run 28's two payments runs were checked once each on one core, at a load of 50. That is too noisy to confirm or refute 11 s:

| commit | healthy, s | every bug, s | most memory, GiB |
| --- | --- | --- | --- |
| `54240ace` | 12.7 | 11.3 | 1.12 |
| `2772ea2c` | 14.5 | 12.0 | 1.12 |
| `cc56e903` | 14.3 | 12.7 | 1.12 |

A finding across a lost catalog is counted against P84 alone by the judge. [exceptions.md](exceptions.md) settles what the documents excused.
The README's known issues break promises in ways that these runs did not try. By reading:

| known issue | breaks |
| --- | --- |
| [held-back-call-undoes-later-ones](bugs/held-back-call-undoes-later-ones.md) | P53, P54 and P56; P9, if the late call is a deletion |
| [loss-is-unknown-until-a-disk-shows-it](bugs/loss-is-unknown-until-a-disk-shows-it.md), [replaced-tree-is-believed-for-a-moment](bugs/replaced-tree-is-believed-for-a-moment.md) | P8, P52, P53, P56, P84 |
| [blank-nodes-pass-for-a-new-cluster](bugs/blank-nodes-pass-for-a-new-cluster.md) | P8, P52, P80 |
| [unseen-older-versions-lose-a-run](bugs/unseen-older-versions-lose-a-run.md) | P9, P56, P58, P84 |
| [restore-hides-runs-of-an-upgrades-last-minute](bugs/restore-hides-runs-of-an-upgrades-last-minute.md) | P8, P50, P52, P61 |
| [lost-witness-is-not-found-again](bugs/lost-witness-is-not-found-again.md) | P5, P25, P79 |
| [old-node-cannot-read-newer-forms](bugs/old-node-cannot-read-newer-forms.md) | P55, P87 |
| [unseen-heap-is-not-guarded](bugs/unseen-heap-is-not-guarded.md) | P74 |
| [reuploaded-busy-run-is-repaired-late](bugs/reuploaded-busy-run-is-repaired-late.md) | P76, in time |
| [restore-binds-later-night-to-expired-ones-version](bugs/restore-binds-later-night-to-expired-ones-version.md), [restore-loses-a-lone-binding](bugs/restore-loses-a-lone-binding.md) | P60 |
| [slowest-nodes-miss-a-stops-limit](bugs/slowest-nodes-miss-a-stops-limit.md) | P87 |
| [older-versions-changes-stay-unordered](bugs/older-versions-changes-stay-unordered.md) | P9, P49, P84 |
| [older-nodes-repeat-is-deleted-with-its-batch](bugs/older-nodes-repeat-is-deleted-with-its-batch.md) | P9, P57 |
| [half-deleted-batch-of-an-upgrade-is-shown](bugs/half-deleted-batch-of-an-upgrade-is-shown.md) | P57 |
| [rebuild-advises-deleting-the-current-run](bugs/rebuild-advises-deleting-the-current-run.md) | P53, P85 |
| [rebuild-revives-what-version-one-deleted](bugs/rebuild-revives-what-version-one-deleted.md) | P53, P84, P85 |
| [expired-failures-doubt-is-lost](bugs/expired-failures-doubt-is-lost.md), [expired-nights-note-goes-to-a-later-night](bugs/expired-nights-note-goes-to-a-later-night.md) | P43 |
| [starting-node-waits-for-slow-exports](bugs/starting-node-waits-for-slow-exports.md) | P80, in time |
| [turns-discard-the-checkers-work](bugs/turns-discard-the-checkers-work.md) | P6, in time |
| [replaced-deletion-rejects-a-sound-night](bugs/replaced-deletion-rejects-a-sound-night.md), [repeated-deletion-lets-shared-runs-come-back](bugs/repeated-deletion-lets-shared-runs-come-back.md#what-is-left) | P57 |
| [raised-copies-let-a-rebuild-miss-a-node](bugs/raised-copies-let-a-rebuild-miss-a-node.md) | P8, P52, P61 |
| [renamed-nodes-wait-for-themselves](bugs/renamed-nodes-wait-for-themselves.md) | P57, P58 |
| [merged-uploads-use-up-tokens](bugs/merged-uploads-use-up-tokens.md) | P53, P84 |
| [misread-upload-leaves-no-rejection](bugs/misread-upload-leaves-no-rejection.md) | P61 |
| [wrong-clock-reorders-nights](bugs/wrong-clock-reorders-nights.md) | P43 |
| [rebuild-from-a-slow-bucket-is-late](bugs/rebuild-from-a-slow-bucket-is-late.md) | the audit's limit on P84 |
| [wrong-listings-outwit-the-index](bugs/wrong-listings-outwit-the-index.md) | P8, P52 |

## Checks that were changed

| check | change | as strict? |
| --- | --- | --- |
| `audit run`, but for `--short` | [excuses less](../audit/README.md#what-only-the-short-form-excuses), times every node after a loss, and keeps five pins through `--expiry`. It says when it leaves the recovery deck out, and counts a crash point that was not reached as a kill | stricter. `test_checker.py` shows that it catches all that the short form does |
| the races' count of copies | leaves out those that are set aside | stricter |
| `overload.py` | takes off those of its own queries that the logs name as taken by other nodes, each once, at a moment when none moves. Other clients' queries take places unseen, so it counts a second time while they ask none | exact. With a limit of 257 planted it counted 257 (seed 35303; a first form, without the second count, missed that on seed 35302), and with the real one 256 (seed 35304). Those three runs were stopped by hand or by a time limit, so they are no passes |
| `SchedulerTest.everyClassGetsItsShare…` | starts its spare work 1 ms later, when the others have asked for the core, and plays 20 seeds for one | it still wants none of that work done. 100 seeds pass |
| `RunClient.assertReadable` | reads the batch at the node that has just caught up, as the product's reads do | the same assertion |
| `RepairShareTest.aBusyCluster…` | none: [the product was wrong](bugs/deleted-run-waits-for-repair.md) | seeds 1010 to 1049 pass, with the four that had failed |

Their author wrote none of the product. Of these changes, nobody else has checked any but the first and `overload.py`'s first form.

Somebody else, who wrote the present `overload.py` and none of these, has read how they changed between `54240ace` and `2772ea2c`:

| check | judgement |
| --- | --- |
| `IssuesTest`, `CutcheckExtensionTest`, `scripts/test-upgrade` | as strict: the same conditions with better messages, or moved into a method, and more of them |
| `IssueTrackerTest` | **was weaker.** A first failure is now always new, so no case tried which known issue explains a rare variant: with that rule taken out, all passed. Two new cases fail without it, and if it asks for less likeness |
| `scripts/test-drain-after-restore` | as strict, and [fails at `54240ace`](bugs/drain-releases-set-aside-runs.md) |
| `SimulatedBucket`, `SimulatedWorker`, `SimulatedStores`, `Neighbour`, `LaggingSession` | as strict: new faults and hooks are off unless a test asks, and no old fault is gone or rarer |
| `FreePorts` | it judges nothing, and now also keeps two processes apart |
| `audit/machine.py`, `lab.py`, and the long forms' `checker.py`, `history.py`, `clients.py`, `expiry.py`, `figures.py` and `recovery_faults.py` | the short form excuses nothing new, and the long ones excuse less. The five pinned runs are still swept in the end |

A third, who wrote neither, has checked the present `overload.py` by reading, and the two new cases of `IssueTrackerTest` by planting their bugs. Each case fails on its bug, and no other does.
The count is as strict as before or stricter: the first is still made under the whole load, and the hold on clients' queries lasts only for the second, which is an addition. The short audit, which CI runs, has no overload.

A fourth, who wrote neither the product nor these, has checked the two trials of `alone` that were mended after runs 24 and 25, and made both stricter.

| trial | judgement |
| --- | --- |
| `tipping_events` | the mending is right: values are text, and the state before any event has line 0. But any event's own value passed for the deciding one, and any event for a message's send. Both are now held against the cut. Which last event is the culprit, bindings and the places of receives are still not tried |
| `earlier_versions` | the mending is right, but the trial **was weaker than P25**, before it too. It tried ten commands, without 1.0's `night`. A lost command passed, and so did a lost flag of `check`, since the program names a missing parameter first. It now takes every command from the earlier version's help. A launcher doctored to lack `digest` and `check --junit` passed the old form's tests of flags, and fails the new one's for both. It tries that a flag is known, not what it does |

Somebody other than their authors has read two more changes. `FullCatalogTest` stores its suites before the heap is made small, and keeps every assertion. `CallsAfterLossTest` names the four kinds of note that it demanded before there was a fifth.

Another, who wrote none of them, has read these as they changed between `2772ea2c` and `025cb68a`. None is weaker.

| check | judgement |
| --- | --- |
| `.ci/run`, `SyncTest` | unchanged in that range. Since `54240ace` the first has gained two steps, whose failures fail it, and the second has another comment |
| `audit/__main__.py` | new commands and options only. `alone` without `--trials` runs every trial, but says nothing of one that tries nothing, as `earlier_versions` does without `--older`. It does not count that as kept |
| `audit/test_checker.py`, `python/tests/test_logging.py` | only new cases; no line is gone |
| `SimulatedNight` | a test may name slow nodes. The old constructor names none, and makes the same draws from its seed |
| `tipping_events` | new in that range. Its last change keeps every condition, and adds three. It judges only `held`, so a wrong `never_held` is left to other checks. All 3,143 were kept on seed 44170 |
| `earlier_versions` | new too. Its last change takes in the ten commands, demands that each is there and has flags, and no longer lets a missing parameter hide a lost flag. All 53 were kept against 1.0 |

Another, who wrote neither the test nor its change, has checked `HiddenRunsTest.theIndexKeepsEachRunOfManyAndForgetsTheRest`. It asked for fewer than four pages, and now for fewer than 100 paged keys whose objects have gone.
That is stricter about forgetting, but **was weaker** about the number of pages. So it now also asks that each page has its 100 keys, which only its author has checked. Four bugs were planted, on CI's three seeds:

| planted | pages | keys left over | old form | new form |
| --- | --- | --- | --- | --- |
| nothing | 3 | 0 | passes | passes |
| no page is weeded | 10 to 12 | 479 to 582 | fails | fails |
| weeding keeps every key | 3 or 4 | 600 | fails on one seed | fails |
| a weeded page is not deleted | 19 to 22 | 600 | fails | fails |
| a page is written at 10 keys | 55 to 59 | 75 to 87 | fails | passed, and fails with the addition |

Somebody who wrote none of it has checked that addition, and one more change.

| test | judgement |
| --- | --- |
| `theIndexKeepsEachRunOfManyAndForgetsTheRest`, as of `d7af5afe` | read, and run once. The addition only adds a condition, which can't fail by chance: no page is written with fewer keys. It is as strict as the old form about small pages, and stricter about forgetting. Only full pages that repeat live keys would pass now and have failed then |
| `SessionEndTest.itEndsWhenAnOddTreeGivesWay` | as strict for the case of its name: it gains a wait, and keeps its assertions and limits. The case that it met by chance is [open, with a test of its own](bugs/replaced-tree-is-believed-for-a-moment.md#an-odd-leader-that-sends-its-tree). Both its cases passed, and so did four variants in which one server started late |

By reading, the second can still fail by chance, though far more rarely. The servers are killed one after another, which took 0.15 to 0.5 s under load. A write in that time, such as a slow node's joining or the end of an abandoned session, leaves the first behind.
If the second then also starts late, that is the open case. It was not seen.
The set-up now reads the three disks after the kill, and starts the servers and kills them again until all end at one write. With a write forced between the first round's kills, both cases passed.

Somebody who wrote none of them has read the tests that changed with [the notes of expired runs](bugs/expired-failures-doubt-is-lost.md), and run them once.

| test | judgement |
| --- | --- |
| `BatchRefusalsTest`, `ExpiredFailuresTest` | stricter. The two cases that asked for the bug ask the same of a new run, a repeated upload must keep the doubt, and two assumptions have become assertions |
| `BatchTableTest` | as strict: a helper was split, and two cases are new |
| `CallsAfterLossTest.notesGoAfterTheRetentionTime…` | as strict for every note that it had: none of those bears the exempted name, and they must be gone at the same moment. The old form was wrong to forbid notes that are younger than the retention. Those get 600 s more, and took up to 160 s on disks and 360 s with a bucket. No node restarts in that time; on real nodes they went after restarts and a lost catalog |

Somebody who wrote none of them has read these changes, and has not run them.

| test | judgement |
| --- | --- |
| `WholeBatchDeletionTest`, in `fae74763` | stricter: four expected failures now assert what they assumed, and more. No set-up has changed |
| `CallsBeforeRebuildTest.alsoAmongThreeFirstUploads` | stricter: the same history, also with a bucket, and it asserts all that was acknowledged where it assumed one tag |
| `OpenBugsTest`'s test of raised copies, now in `AbsentNodesTest` | stricter for the bug: it rebuilds, after a loss and after a restore. The old one asked a roster that tells no copies, as an earlier version's, and would still fail. [That gap](bugs/raised-copies-let-a-rebuild-miss-a-node.md#still-open) has since got a test of its own |
| `RunClient`, since `2728ba34` | as strict: no assertion has changed. A repeated upload makes the call that the product makes, a first one keeps its tags, and the old callers pass the old values |
| `BrowserTest.submit`, since `54240ace` | as strict: the suite and the exit code are parameters, and the old callers pass the same suite, and 1 |
| `WholeBatchDeletionTest.noRebuildTakesUpOneThatARepeatHasFinished`, in `8f4cb7fc` | weaker, and rightly so: its fix was undone, so its last assertion is an expected failure, and [the bug](bugs/replaced-deletion-rejects-a-sound-night.md) is open and a known issue. The set-up and the assertions on the pinned run and the batch's runs are unchanged, and come first. It is skipped on any rejection, not only on `unfinished-deletion` |

Somebody who wrote neither has checked the odd tree's new set-up, and one more change.

| test | judgement |
| --- | --- |
| `SessionEndTest.itEndsWhenAnOddTreeGivesWay`, as of `b46e8b19` | stricter. It keeps its assertions and limits, repeats only its set-up, fails if ten rounds don't do, and also asks for the znode, which only a tree that gave way leaves. Both cases passed each time, alone and with the whole class. By reading, it can still fail if the odd server can't end the sessions in 5 s, which is an open case |
| `theIndexKeepsEachRunOfManyAndForgetsTheRest`, as of `da22d9b2` | as strict as the fix allows. It lets the search's versions of an adopted head stay, and no others, and still asks that all runs be found without them. It failed on each of three planted bugs: no head is adopted, an adopted one is not pruned, and its keys are not taken over |
| `CallsBeforeRebuildTest.andAfterRandomUploadsAndRestores`, in `f59d92ac` | as strict, by reading: its history has only moved into a method, with the same twenty seeds, media and assertion. The new expected failure accepts only a failure about the tags of the run. The twenty pass by their seeds, and [the bug](bugs/several-restores-lose-a-tag.md) is open |
| `CallsBeforeRebuildTest.evenInTheHistoryThatLosesATag`, in `608f18bf` | stricter. As `alsoInAHistoryThatOnceLostATag` it plays the same seed, medium and history, and no longer excuses a failure. It failed without the fix, and passed with it |

## What the races still lack

They have no bucket, no zones, no expiry, no mixed versions and no large runs; `audit run` and `audit large` have some of those, but keep their clients from a lost catalog. No run has had all 31 faults.
Each loss of the catalog comes once, so a call that is acknowledged in the moment before it is tried only by chance.

## All the reproductions

At `35af0024`, four at a time, at a load of 25 to 80: 118 kept, 4 have only a test, and 2 could not set up. [One](bugs/drain-releases-set-aside-runs.md) waits for a 404 that is now a 503, and its replacement passed.
[The other](bugs/out-of-memory-wedges-node.md) lost a node too early.

At `2d63804f`, and again at `e2f9f2d0`: 119 kept, 4 have only a test, and the first of those two could not set up.

At `32abe8be`, three at a time on five cores: 118 kept, 4 have only a test, and 2 could not set up. One is that first one. In the other, [the search ended](bugs/zeroed-spill-poisons-checkpoint.md) before its file could be damaged, with the right verdict.

## The engine and the checker

At `d0c66166`, after the last change to either, on new seeds. None of these failed.

| run | compared |
| --- | --- |
| `oracle.py fuzz --seed 640001 --rounds 100` | 200,000 |
| `oracle.py fuzz --extended --seed 650001 --rounds 100` | 200,000 |
| `midsize.py --seed 660001 --runs 200` | 63,640 |

`scripts/plant-checker-bugs 670001` [added two claims](bugs/checker-tests-miss-planted-bugs.md).

## On one history

Somebody who wrote none of it made these runs, on ten cores at a load of 50 to 90, one or two at a time. The list now has P99 to P114 too.

| commit | command | calls, faults | result |
| --- | --- | --- | --- |
| `32827298` | `race --seed 60201`, with 15 faults | 5,528, 3 | **P80 broken**, which ended it, by the set-up of `keeper_once_alone`: the lone node rightly stopped. That step was [replaced](retired-reproductions.md#review) |
| `32827298` | twelve cases by hand, below | | **two bugs**, one found by a later case. Two cases failed by their own mistakes |
| `8beb7955` | `race --seed 60202 --only keeper_once_alone edited_backup drained_nodes_destroyed machine_of_three_nodes_lost other_id_at_an_address other_flags late_drain`, and the five last faults | 16,839, 12 | none broken |
| `8beb7955` | `race --seed 60206 --only long_pause hung_disk power_loss_of_all loss_and_rolling_restart large_night flood_of_queries flood_of_strangers long_check_in_little_memory` | 6,727, 8 | none broken |
| `8beb7955` | `check --seed 60203` | 9,962, 16 | none broken |
| `8beb7955` | `check --seed 60205` | 12,865, 16 | none broken |
| `8beb7955` | `recover --seed 60204 --recipes cluster_of_one_among_blank_ones cluster_of_one_among_others full_disk_of_one full_disks_of_all most_servers_gone other_history two_gone_for_good` | 11,311, 7 | its 29 checks kept |
| `8beb7955` | `recover --seed 60207 --recipes disk_may_be_old server_gone_for_good damaged_disk damaged_disks_mended damaged_disks_moved_away no_sound_copy different_histories replaced_server_returns lost_thread` | | **no pass**: stopped for lack of time in recipe 8 of 9. Those before it had worked, but the record was not judged |

The cases by hand had real nodes on disks. Most ran under uploads, and then read every acknowledged run and verdict back.

| case | result |
| --- | --- |
| one node, or all three, come back under other ids with their own folders | **never ready, and only `--force` helped**; 2.1 serves. Holders were known by id. Fixed, and kept at `8beb7955` |
| of two nodes one is down, and the operator rebuilds; then the other's disk is lost | **P99 and P106 broken**: a suite got 201 from one disk, and the next rebuild exited 0 without it. Since `1cf8278d` the first rebuild exits 2. That was seen, but the case was cut short there |
| the leader's `archive`, `rows` or `heard` damaged or removed, in turn; `archive` and `rows` removed while it runs | kept |
| all keepers rolled back, on four and five nodes; rebuilds with one and with two nodes missing | kept: exit 0 with one missing, 2 with two |
| 27 MB of suites, snapshots and trimming; then an old disk, a damaged archive, and a rebuild | kept |
| an edited backup, with no archive left | kept: the true verdict, doubt, and the later run set aside |
| a batch of 2,500 runs is deleted, and the leader is killed in the middle | no half batch was seen, and just the pinned and shared runs stayed. The script first expected 404 for a batch with pinned runs, and then tripped over folders as they went, so the disks were not counted |
| two nodes, each disk emptied in turn; two holders of five stopped in turn; a full disk on one node | kept. The first failed once, since the script waited for three copies |
| one node with one copy is killed, and bits flip in its archive | it refuses, and `--force` loses calls: `rows` lagged by 41 blocks. One copy promises no more |

Not tried: a bucket, expiry, and the recipes `unreadable_disk`, `lastingly_unreadable_disk` and `exhausted_heap`. No run has had all the races' faults, and none of these came after the last fixes.

## On one history, and on packs

Somebody who wrote none of the product made these, on eight cores of a shared machine. Two audits side by side gave a load near 70, so the later ones ran alone. The list now has P115 to P124 too.
A run that was stopped is **no pass**. Its record was judged for all but the last reads.

| commit | command | load | calls, faults | result |
| --- | --- | --- | --- | --- |
| `22d54e97` | `run --deck second --seed 81502` | 70 | 3,051, 3 | stopped for the load |
| `22d54e97` | `run --deck third --seed 81503` | 35 to 70 | 21,824, 3 | 37 of 37 |
| `22d54e97` | `run --deck second --seed 81504` | 20 to 45 | 29,790, 17 | **37 of 38**: late verdicts after reboots |
| just before `9eaf6e34` | `run --short --recovery --seed 81506` | 40 | | 31 of 31 |
| the same | `run --short --seed 81507` | 40 | 4,023, 5 | **27 of 28**: an interrupted restore |
| `22d54e97` | `run --ceph --deck all --recovery --seed 81505` | 27 | | stopped, unjudged, to take in three fixes |
| `9eaf6e34` | `run --ceph --deck all --recovery --seed 81508` | 30 to 65 | 20,830, 38 | stopped for the load. Nothing was broken until then |
| just before `9ef42a7f` | `run --short --seed 81509`, with four faults of the bursts | 50 | 15,094, 4 | **27 of 28**, by the audit's fault: it did not know that readers may `POST` for reports |
| `9eaf6e34` | `recover --seed 81510`, with the nine recipes of 60207, `unreadable_disk`, `lastingly_unreadable_disk` and `exhausted_heap` | 20 to 65 | 42,196, 12 | 31 of 31. So each recipe has now passed once |
| `4404ea42` | `run --deck bursts --seed 81511` | 30 to 50 | 54,020, 11 | 34 of 34, with 11,114 runs |
| `54d93ca9` | `run --recovery --expiry --seed 81512` | 30 to 65 | 34,987, 31 | the first deck kept 34 of 34. **The recovery deck broke two**: late copies, and the count of set-aside runs. It was stopped after three of its six faults, before the expiry |
| `aa642a85` | `check --seed 81521` | 27 to 113 | 10,015, 16 | none broken |
| `33908fa7` | `check --seed 81522` | 18 to 69 | 10,608, 16 | none broken |
| `33908fa7` | `check --seed 81523` | 39 to 69 | 10,470, 16 | none broken |
| `33908fa7` | `race --seed 81524 --only power_loss_of_all empty_disk` | 40 | 531, 2 | none broken |
| `22d54e97` to `33908fa7` | the 19 reproductions about acknowledged data | | | 9 kept as they are, and 8 once [carried over](retired-reproductions.md#second-review). `read-mixes-two-runs` can't set up, and one has no script |
| `22d54e97`, `4404ea42` | 7 of the 26 about recovery, carried over | | | all kept |

| found | cause | state |
| --- | --- | --- |
| **a false pass**, by hand. Copies of `store` and `archive` were restored as the manual said. The rebuild claimed every acknowledged call, and a batch passed whose failing run had come after the copy | only a node that had heard of a later position could raise a doubt | fixed in `f7323047`, and tried again on three nodes |
| **changed logs got 201**, by reading and then by hand. A byte flipped in the scratch file of a call with many runs. Another flip got sound logs rejected | the body's checksum was checked before the runs were cut out, and each cut got a new one | fixed in `395be70d`, and tried again. No test has it |
| **a pinned run could not be read after a restore**, by hand. A neighbour in its pack had been deleted since the backup | the backup named the old pack, and nothing tied the new one to that | fixed in `73b115a5`, and tried again on disks |
| for 15 s after four of five nodes had rebooted, no client saw a new run decided | repair's share counted only bytes. The cold nodes repaired 750 files and did 18 checks in 11 s | changed in `8ff805db`. **The deck has not run since** |
| a `rebuild --backup` was interrupted by a stall of the machine, and its repetition was refused | by reading: its own snapshot passed for an archive | changed in `9ef42a7f`; not tried again |
| with 8,618 runs, three copies were not back 120 s after a machine was lost | about 15,000 small files moved one at a time: 50 to 70 a second beside the clients, and up to 200 without them | **open**. It costs only time, but that grows with the number of small runs that came by `PUT` |
| an acknowledged run seemed to be set aside | the audit's fault. An old disk had brought back the file of a deleted run with the same name and bytes | such a name now counts only if fewer than two copies are in use |

These cases by hand found nothing:

| case | result |
| --- | --- |
| tars of many runs that are cut off, or joined end to end | 422, and the gate exits with 2 |
| 400 folders with odd names, links and manifests, each also sent by `PUT` | the same status, verdict and number of warnings |
| three copies of a pack, each damaged in another run, and all in a fourth | all but the fourth were read, and a repeated upload mended that |
| 300 packed runs expire but for two pinned ones, and a disk is emptied | 26 s later only those two had logs on the disks, and every node gave them and their verdicts |
| a token is revoked while a node is paused, for each of three nodes; a token with a prefix sends and reads others' names among many | 401; 403 |
| a hook's receiver fails, all nodes are killed, and the keepers' folders are lost | both events came after the rebuild, signed, under one id each. Tokens and the trail were as before |

The three worst bugs came from reading a change beside the manual's promises, and none from random faults. One guess was wrong: that a tar which is cut off between two folders would pass for whole.

Not tried: any whole deck on a bucket, rewritten packs on a bucket, the audit's expiry, `large`, most of the races, and the other reproductions of recovery and jobs.

## A deletion beside a repeated upload

The author of the catalog ran `check --seed 930501` at `a87ca1d1`, on twelve cores at a load of 13 to 35: 11,050 calls and 16 faults. **One of its checks broke, in 1 case of 28,927**, which it counts against P49, P56, P57 and P61.

A run's only batch was deleted while the run was uploaded again, without a batch. The upload began first, and got 200. It was stored after the deletion's position, so the run survived and left the batch,
as a test then wanted. But no order of the two calls explains that: had the upload come first the run would be gone, and otherwise the upload would have got 201.
Nothing is lost and no verdict changes. A run stays that should perhaps have gone, and the deletion counts it under `in_other_batches`.

The cause was that a deletion's steps judged each run, when they could no longer refuse. Now an upload that names no batch counts as sent to each of its run's batches, so the one comparison with the batch's row refuses an earlier deletion whole.
If all those batches are being deleted already, the upload gets 503 and later 201. The steps' rule went, and so did the walk over up to 10,000 members for a deletion whose position is a guess.
Marking the batches for every upload would be simpler still, but a night that sends the same runs to a new batch would then keep the old one from being deleted.

| changed test | read by somebody who did not write it |
| --- | --- |
| the audit's packs and many runs (`9eaf6e34`, `e2b88ea3`, `67782e0b`, `2ff1ed55`), and `4e57a34d` | as strict, or stricter |
| the count of set-aside runs (`aa642a85`) | it spares a reused name only while two copies are in use, which is right |
| `PlainCatalog` (`db122e22`) | the model follows the new rule, and compares as much as before |
| `FaultyIndexesTest` | as strict in that no slip may give a false verdict |
| `ThresholdsTest`, `LargeBucketsTest` | one query of each is respelled to stay hard, and the assertions are the same |

## The reproductions about jobs, and repair of small files

The 25 reproductions about jobs ran once at `b8dd96e2`, two at a time on five cores, at a load of 20 to 70. **All 23 that have a script kept their promise**, unchanged. The other two are tests of the project.

The late copies of seed 81512 are mended: small files with the same replicas now share each call and command of their repair. Five idle nodes held 15,000 runs that had come singly.
One was killed, and its 8,973 files were back after 19 s, of which 14 are its session and `--repair-after`. That took 132 commands. Each file still has a sync of its own, and their folders share one commit.
The first version sent a whole group to one newcomer. `SpreadTest` and `RepairShareTest` failed: a run's report parted from its logs, and one node got too much. Now each file goes where it would have gone alone.

## On a bucket, at full size, and with teams

Somebody who wrote none of the product made these, one at a time on eight cores of a shared machine. The commit is the program's.
*Lean* means that the attacks and the endless work, which follow the faults, were left out to save seven minutes.

| commit | command | load | calls, faults | result |
| --- | --- | --- | --- | --- |
| `b8dd96e2` | `run --ceph --deck all --recovery --seed 91801` | 20 to 94 | 110,791, 50 | the first and third decks and the attacks were judged, and none was broken. **No pass** for the recovery deck: it was stopped for time after four of its seven faults, with nothing broken. Reading back after its first rebuild had taken ten minutes |
| `828bb427` | `check --seed 930501` | 64 to 81 | 10,992, 16 | none broken. It is the seed that had failed, after the fix. One node got a `SIGHUP` from an unknown sender, and was restarted |
| `828bb427` | `run --short --teams --nodes 4 --pace 3 --seed 91802`, with the archive's eight faults | 29 to 81 | 20,656, 8 | **35 of 36**, by a new rule's mistake: the audit's operator had repeated a deletion, and the trail rightly named its token |
| `828bb427` | `large --seed 91803 --also` three full-size payments runs | 29 to 72 | 117 runs, 7 | **failed** in the eighth fault, by its set-up: runs of 72 MB filled four of the five disks. It now makes room during a fault too |
| `c4a178ba` | the same | 36 to 70 | 145 runs, 7 | **broken**: 120 s after a machine was lost, one of 25 runs lacked its third copy |
| `c4a178ba` | `run --seed 91804 --kinds many_files_and_loss drained_nodes_destroyed damaged_uploads all_disks_full --expiry`, lean | 35 to 63 | 60,852, 10 | 37 of 37. With 8,264 runs, three copies were back 35 s after a loss. All 12,097 names expired and left the disks |
| `b083bf56` | `run --deck bursts --teams --seed 91805`, lean | 26 to 49 | 48,266, 11 | 35 of 35 |
| `b083bf56` | that `large` again, after the fix | 25 to 74 | 250 runs, 13 | none broken, with a keeper, the leader and all nodes killed. The copies were back after 54 s. From upload to last verdict: median 10 s, longest 80 s |
| `ea68158d` | `run --seed 91806 --kinds singles_and_power_loss --faults 3 --pace 3`, lean, with the short form's runs | 54 to 65 | 5,408, 3 | 28 of 28. Of 1,229 single uploads 1,223 were in packs, and each that was acknowledged before a cut had two copies after it |
| `ea68158d` | `run --deck second --seed 81504`, lean | 22 to 64 | 27,753, 17 | **34 of 35**, by the audit's mistake, below. The rule that this seed had broken was kept |
| `8fc28224` | `check --seed 91811` | 38 to 40 | 10,130, 16 | none broken |
| `2b48b7cd` | `check --seed 91812`, after the last change to the program | 24 to 60 | 9,618, 16 | none broken |
| `b8803723` | `check --seed 91813` | 60 | 10,635, 16 | none broken |
| `b8803723` | `check --seed 91814` | 60 at its start | 9,991, 16 | none broken |
| `c4a178ba` | the 19 reproductions about acknowledged data, [carried over](retired-reproductions.md#second-review) as before | | | 17 kept. `read-mixes-two-runs` can't set up, and one has no script |
| `b8dd96e2` | the other 19 reproductions about recovery | | | 16 kept. The two edited backups can't set up, and `restored-store-never-binds` exits with 1, [as before](retired-reproductions.md#recovery) |

The late copy came from repair's share. One node had a copy of most of the lost runs, and what it sent and what it received drew on the same 6 MiB a second. The other three had their copies after about 50 s.
`a528daea` lets the sources take turns, and doubles the default share. So P77 now names 12 MiB.

In the second deck one of 200 runs left a healthy replica while links were broken. It had not been evicted. Its two neighbours had been deleted, and the pack that was written 23 s later, with just it and one more run, went to other nodes.
The survey now takes its 200 from runs whose packs lose nothing. That form has not been run.

Not run: seed 81512 again, whose late copies 91804 stands in for; the second deck and the bursts on a bucket; `catalog_restored`, `bucket_taken` and `damaged_uploads` there; the archive's deck in the long form; and the races.

## Before the release candidate

Somebody who wrote none of the product made these, on eight cores of a shared machine, mostly two at a time. The commit is the program's.

| commit | command | load | calls, faults | result |
| --- | --- | --- | --- | --- |
| `b8803723` | `run --recovery --seed 101101` | 4 to 244 | 244,791, 36 | 38 of 38, in 55 minutes and with 18,613 runs. It is the recovery deck's first whole pass on disks. With 16,253 runs, three copies were back 53 s after a loss. It lacked four kinds of the first deck, as below |
| `b8803723` | `race --seed 101102` | 4 to 244 | 45,472, 31 | 44 of 44, in 17 minutes. It is the first with all its faults |
| `b8803723` | `alone --seed 101103`, its eight new trials | 95 to 244 | | **7 of 8**, by the trial's mistake about lost logs |
| `55c701c1` | `alone --seed 101104 --older` four builds, all trials but `building` | 40 to 85 | | **24 of 26**, by a stale limit, and by a wrong choice of an older build |
| `705b0a30` | `recover --seed 101105 --pace 2` | 40 to 60 | 41,553, 19 | 31 of 31, in 18 minutes. It is the first with all recipes in one record |
| `705b0a30` | `run --deck archive --teams --no-attacks --pace 2 --seed 101106` | 40 to 60 | 36,381, 8 | **37 of 38**, by the audit's mistake about a former holder. The rule on the trail that had been mended was kept |
| `4f74626a` | `run --deck second --no-attacks --seed 101107` | 37 to 47 | 29,980, 17 | 35 of 35, with the survey of replicas that had been mended |

None found a bug in the product. They found these in the audit. Somebody who had not written it read each change.

| seen | cause | change |
| --- | --- | --- |
| a run whose logs were all gone was not `lost` after 120 s | no document gave a time, and the new trial made one up. The cluster waits five minutes on purpose | P112 has the time. The trial also requires that the run counts as lacking copies at once, and is not given up early |
| 4,194,305 events were admitted in a heap of 2 GiB | the limit now follows the heap, and the trial and P16 still had the old one | the exact limit is tried in 1,700 MiB, and the heap's limit too |
| `--column-cache` and one step of proofs, both of `0a21eca`, are gone | that build is from the middle of 2.0, whose last lacks both. Only what it stored is promised | none. It is no longer given to `--older` |
| blocks seemed never to be trimmed | the leader had once been a holder. It had the newest snapshot, which it writes, and its last file of the log, which stays to refuse earlier slots. The names left on the three holders' disks were 6,000 blocks later | a former holder does not count, and all three holders must be trimmed, where one could do |
| **a "whole" deck lacked its last kinds** | faults that were laid over others counted towards its length. Seed 101101 had no `partition`, `partition_leader`, `truncated_files` or `power_loss_in_recovery`, and seed 81504 lacked two | a deck is gone through to its end. Earlier runs of the first and second decks may each lack a few kinds |

**The list** lacked nine promises of today's documents, which are now P125 to P133. No form of the audit had tried P107, P108, P112, P119 or P121, or the gate by the command line with lines, bases and `--since`. `alone` does now.

**The check that every rule can fail** had been split between two test files in `16313f53`. Together they still covered every rule, but they were less strict. A new module of rules was covered only if another test had imported it first,
and the rules for teams and the archive were never broken in a strict record. Both are mended, and two rules may no longer share a name.

**Rules that `run` and `race` both have.** The five that look at one entry are now written once, in `flaws.py`. That made the races stricter, since a verdict there must now be confirmed in full.
The others stay apart. Those of `run` know that a name is used once, and those of `race` search for an order of calls on a shared one, so each catches what the other must excuse.

## The final check of 3.0

The same tester made these on twenty cores, up to six at a time. The final program is that of `5625d881`. Most runs had begun by then, on `0f04b4fe`, which has the same cluster code.
It lacks one condition in the checker (`ec88d8bc`), and one refusal where `submit` reads a folder. Each `run` had `--pace 2`, and all but the first `--no-attacks`.

| commit | command | load | calls, faults | result |
| --- | --- | --- | --- | --- |
| `0f04b4fe` | `run --teams --seed 101202` | 125 to 31 | 24,393, 33 | 38 of 38, with the attacks |
| `0f04b4fe` | `run --deck second --seed 101203` | 17 to 125 | 18,877, 17 | 35 of 35 |
| `0f04b4fe` | `run --deck third --recovery --expiry --seed 101206` | 22 to 125 | 38,126, 15 | **40 of 41**: six runs counted as set aside, below |
| `5625d881` | `run --deck bursts --teams --seed 101204` | 91 to 32 | 39,319, 11 | 35 of 35 |
| `0f04b4fe` | `run --deck archive --teams --seed 101106` | 1 to 78 | 20,489, 8 | 38 of 38. It is the seed that had failed, with the mended rule. No new seed was run |
| `0f04b4fe` | `large --seed 101201 --also` a payments run with bugs | 15 to 125 | 100 runs, 13 | none broken. From upload to last verdict: median 26 s, longest 140 s |
| `0f04b4fe` | `alone --seed 101209 --older` 1.0 and 2.1, all trials but `building` | 31 to 125 | | 26 of 26 |
| `0f04b4fe` | `check --seed 101211` | 27 to 78 | 11,824, 16 | none broken |
| `0f04b4fe` | `check --seed 101212` | 61 to 125 | 13,031, 16 | none broken |
| `ec88d8bc` | `check --seed 101213` | 115 to 79 | 10,230, 16 | none broken |

**The one failure is open.** After a rebuild, no acknowledged run's logs may be among the files that are set aside. One node had set files aside 16 s *before* the catalog was lost, just after a repair during which every node was restarted.
The censuses 6 s later and after the rebuild found three copies of every run in use, and no read missed anything. So nothing was lost. They are probably fourth copies, whose move was never recorded.
Either such a copy should be removed, or the rule should count only runs that lack a copy in use. Neither was changed, and the run was not repeated.

| by these runs | promises |
| --- | --- |
| broken, by that one rule; kept in every other run that tried them | P84, P85, P105, P106 |
| untried | P10, P19, P39, P48, P90 to P92, P110, P118, P120, P125, P132, P133 |
| kept | all the others, up to P133 |

Not run on these commits: `race`, which tries P110 and P120; `recover`; and the kind `many_files_and_loss`. The first two had passed whole on earlier commits, as above.
The bucket and the upgrades are in [the release checks](release-checks.md).

## Before 3.1

| code | check, seed | outcome |
| --- | --- | --- |
| a69feb80 | a record of clients' calls with zones and 12 faults, 310901 | 35 rules kept. It was started twice, as was the next, since `nft` was missing at first |
| a69feb80 | racing clients and 16 faults, 310902 | kept |
| a69feb80 | searches, orders, damage and zones, 310903 | one new rule broken: [archive-ignores-zones](bugs/archive-ignores-zones.md) |
| a69feb80 | retention and searches, 310904 | kept |
| f7dc9e0e | six rounds of faults, 420901 | kept |
| 8c6c4f75 | `audit upgrade --older` from a69feb80, with `--teams`, 310911 | **no pass**; see below |
| 332be90c | a record with three zones and 10 faults, 320101 | 37 rules kept |
| 332be90c | two zones, 8 faults, searches and damaged disks, 320102 | P82 and P100 broken: [full-disk-in-small-zone-stops-catalog](bugs/full-disk-in-small-zone-stops-catalog.md). A rule that wrongly expected 204 for a batch's deletion was corrected, with no second reader. The two records kept 50 promises, and left 81 untried |

That upgrade had three cores for five nodes and all clients. It went through nine steps and the tenth's rebuild, with 21,468 acknowledged runs, and was stopped after an hour, before its closing reads.
So the rules on lost runs and jobs, which need those reads, failed. No verdict differed from a local one, and the level rose only with the last node. Four more rules failed:

- Two compare a report's head with this engine's. The cases that were looked at say `"engine": "3.0"`, which is right.
- One expects webhooks, for which this audit starts no receiver.
- `tolerable_faults_stop_nothing` failed twice, for want of a run that was acknowledged and decided while one node was too old. The cores were overloaded then. That is not proved to be the cause.

The audit has since learnt of the older engine, and has got its receiver. It has not been run again.

### A night with a killed node

Sixty full-size payments runs (`load-test --seed 77`) went to five nodes of two cores, on an idle machine. One node was killed after 25 checks. a69feb80 and 4a318f75 took turns, three times each.
Every run was decided, and every verdict was the planted one.

| median, and range | a69feb80 | 4a318f75 |
| --- | --- | --- |
| the night | 40.9 s (39.1 to 42.1) | 41.2 s (40.3 to 42.1) |
| processor time, with the start and the client | 547 s (522 to 560) | 565 s (555 to 570) |
| the longest wait of a run | 19.4 s (18.8 to 22.1) | 27.7 s (23.5 to 28.0) |

So the checks of hashes and copies cost about 3% of processor time.

The same again, with 7b6771ce. Every verdict was the planted one. The longer wait did not recur: it differs as much between two nights of one version.

| median, and range | a69feb80 | 7b6771ce |
| --- | --- | --- |
| the night | 36.4 s (35.6 to 39.1) | 37.2 s (36.9 to 41.4) |
| processor time | 506 s (506 to 552) | 530 s (525 to 573) |
| the longest wait of a run | 19.8 s (18.1 to 28.6) | 20.0 s (18.8 to 23.9) |

## The long forms of `run`, on 3.1

Somebody who wrote none of the product made these, on seven cores. **One audit at full pace fills those.** Beside a second, 75 threads wanted them, long searches came faster than they ended,
and reading back after a rebuild, which waits for each search, took a quarter of an hour. So three runs were stopped, and are no pass. None reached the attacks, and all but the first had `--no-attacks`. The commit is the program's.

| commit | `run` with | calls, faults | result |
| --- | --- | --- | --- |
| `14c38cdf` | `--deck all --recovery --zones 3 --nodes 6 --expiry --seed 510101` | 45,574, 17 | **no pass**: stopped after 15 of the deck's 51, and read back with `audit close`. **34 of 35**: `no_job_is_lost`, below |
| `14c38cdf` | `--deck archive --teams --seed 510102` | 89,768, 3 | **no pass**: stopped in its fourth fault, after the rebuild from a snapshot had given back all 2,661 runs. But for the closing reads and the last night's delivery, no rule was broken |
| `14c38cdf` | `--deck third --recovery --expiry --zones 3 --seed 101206` | 103,915, 6 | **no pass**: stopped at the end of `catalog_lost`, before `drained_nodes_destroyed`, `damaged_uploads` and the expiry. But for the closing reads, no rule was broken. Nothing was set aside after `catalog_restored` |
| `14c38cdf` | `--ceph --recovery --pace 3 --seed 102201 --kinds kill_ceph most_nodes_destroyed pause_gateway second_cluster`, and `failing_question` three times | 35,926, 14 | 38 of 38 |
| `71298854` | `--deck bursts --seed 510103` | 46,695, 11 | 32 of 32, with 9,753 runs |
| `71298854` | `--short --nodes 4 --zones 3 --expiry --pace 3 --seed 510104 --kinds broken_links failing_question singles_and_power_loss` | 4,443, 9 | 35 of 35. Of 322 single uploads 321 were in packs |
| `71298854` | `--short --nodes 5 --pace 3 --seed 510106 --kinds rewrite_and_power_loss broken_links` | 4,075, 2 | **29 of 30**, by a slip in the new survey of replicas: it knew a pack by its folder, which a rewrite keeps. The disks had each of the five runs that it named in a file written during the fault, without its deleted neighbours |
| `71298854` | the same, with packs known by their files | 3,859, 2 | 30 of 30. Of the 200 surveyed runs 94 had lost a neighbour, and 49 were rewritten meanwhile |
| `71298854` | `--seed 510107 --kinds many_files_and_loss singles_and_power_loss` | | **no pass**: stopped for time in its closing reads, unjudged. Three copies of 8,750 runs were back 59 s after the loss, and each of 9,697 had two after the power cut |

**In seed 510101, 99 jobs had not finished** when the closing reads, which wait 180 s, came to them. None was forgotten: each report got 200 and had one question still `running`. Of them 93 were the long searches, and 6 were of large runs.
The two whose logs were read were still saving checkpoints. The overload is the likely cause: in seed 101206 the open jobs fell from about 100 to under 10 while it had the cores to itself, and rose to 150 beside the next audit.
**That is no proof, and the seed has not been run alone.**

Not run on 3.1: the other 36 faults of that deck, but for `broken_links`, `failing_question`, `warm_rolling_restart`, `lost_reports` and `unread_damage`; four of the archive's eight; the long attacks; the long expiry; and a bucket with its whole deck or at full pace.

## The other forms, on 3.1

An author of the fixes ran these at full pace, on three to seven cores. The machine's load was 50 to 140, and over 200 in the last minutes of those that were stopped.
After a rebuild the audit reads everything back while its clients go on adding runs. That took up to half an hour, so three runs were stopped.

| commit | form | result |
| --- | --- | --- |
| `14c38cdf` | `race --seed 130101` | 44 of 44, with 47,932 calls and 31 faults |
| `14c38cdf` | `alone --seed 130103 --older` 3.0 | **20 of 27**. Seven trials gave `submit` a bare folder of runs, which 3.1 refuses. With `'FOLDER/*'` those seven were kept |
| `14c38cdf` | `recover --seed 130102` | **no pass**: stopped in the 14th of 19 recipes. But for the closing reads, no rule was broken |
| `67239bd0` | `large --seed 130104` | kept, with 415 full-size runs and 13 faults |
| `67239bd0` | `upgrade --teams --seed 130105 --older` 3.0 | **no pass**: it went through every step, and was stopped in the closing reads. **Two more rules were broken**, below |
| `fc7f76a0` | `recover --seed 130106`, twelve recipes | **stuck in the first**: [blank-keepers-outrun-the-one-with-data](bugs/blank-keepers-outrun-the-one-with-data.md) |
| `fc7f76a0` | `recover --seed 130107`, three recipes | **no pass**: stopped in the third, unjudged |

Both rules of seed 130105 were the audit's mistakes. Eleven readings had a head that differed; those looked at named the engine `3.0+3.1`, as documented, which the audit now knows.
One run of 16,304 seemed to lack a copy. The only look at the disks took 277 s, and its pack was written again 12 s into it. Afterwards each of the new packs that name it was on three disks.

An independent tester's five records, with 38,000 entries and 76 faults, broke no rule. With that tester's own scripts, 73 promises were kept, 6 broken and 54 untried.

## The last checks of 3.1

All ran at full pace, each audit on eight or more cores. None ran on the released commit: the column names the program's.

| commit | check | result |
| --- | --- | --- |
| `f24d5a50` | `run --deck all --recovery --zones 3 --nodes 6 --expiry --seed 510101`, with the attacks | **47 of 48**, with 532,148 calls and 70 faults. No job was lost this time. `copies_are_on_disk` broke, below, which ended the recovery deck before `zookeeper_server_destroyed` and `damaged_uploads` |
| `be617052` | `run --ceph --deck all --no-attacks --seed 610101` | 36 of 36, with 49,702 calls and 54 faults |
| `be617052` | `upgrade --teams --seed 610102 --older` 3.0 | 41 of 41, with 90,417 calls |
| `f24d5a50` | an independent record, seed 880101 | no rule broken, in 8,325 entries |
| `f24d5a50` | the same with 30 more rules, seed 880102 | 109 promises kept, 23 untried, and **P116 broken**, below. Most of the new rules try one clause, without load |
| `f24d5a50` | 80 reproductions: restores, recovery, imports, the checker and outside systems | 77 kept, one left to its test, and **two shown**: [blank nodes](bugs/blank-nodes-found-a-second-cluster.md) and [a reboot](bugs/reboot-beside-a-lost-keeper-stops-cluster.md) |
| `f24d5a50` | the README's two commands, from a fresh clone and an empty Maven cache | both exit with 0 |
| `be617052` | a first start on a bucket that answers each put after 4.5 s | ready in 6 s, as is `f24d5a50`. No upload was tried. A tester's own trial had had no result after 100 s |

**After the second rebuild of seed 510101, at least 50 of 34,307 runs were not found on three disks** within 128 s. Those looked at had been acknowledged about 200 s before the count began. The closing reads found no run missing.
A look at the disks is not atomic, and in seed 130105 a pack that was written again meanwhile deceived it. Whether that happened here was not established, and the expiry has since emptied the disks.

**In seed 880102, 64 deleted runs were still on three disks after 116 s**, and 97 s after the last fault, which was a full disk. Three nodes had set a pack aside as unknown to the catalog.
If that was a pack which a failed rewrite left, it keeps such bytes for `--retention`. It was not repeated.

## The new rules of 4.0

A tester who had written none of them followed the manual on real processes, on four cores of a busy machine. The rules touch P14, P21, P22, P28, P43, P53, P54, P63, P105, P106, P108, P110, P113, P114, P118, P127 and P133.
The trials by hand ran on `5d572530`, without load, and their scripts are not kept.

| tried | held |
| --- | --- |
| `init` with one keeper of three, three at once, again, and beside a member with data (P105) | one cluster is founded, and only when asked |
| all disks put back, with and without a reboot; a paused node; made-up receipts; a forced rebuild; two clusters on one port in turn (P105, P108) | without a reboot the cluster stops. With one, the command exits with 4, also once the position is reached again. Other clients go on |
| eleven plain removals and edits, late mutes after a resolution, and odd positions (P53, P110) | 428, 400 or 503 |
| one zone of three lost and replaced; one machine of two lost, restarted alone, retired and replaced (P118) | a machine that is alone reads, and acknowledges nothing. No log was lost |
| an upgrade from three nodes of 3.1, first beside an older one, then killed three times within a second of an election (P114, P133) | 159 runs came back byte for byte, with nights and a mute. No log shows that a kill fell inside the conversion |
| over 100 gates: resolutions, mutes, merges, causes, followers, short nights, shards, `--since`, readers, `--strict`, 1,399 fingerprints in one issue (P21, P43, P113, P127) | the exit code, the digest and the JUnit file agreed, wherever the answer is one that is recorded |
| some 80 commands on other files, `--ignore`, a manifest's skew, `default=` and `verify` without a suite (P14, P22, P28) | no log was left out in silence, and no verdict was wrong |

| found | state |
| --- | --- |
| [an old open bug left the digest](bugs/old-open-bug-leaves-the-digest.md), and went on excusing its return | fixed |
| [a rebuild exited with 0 against its client's own receipt](bugs/rebuild-vouches-against-its-own-receipt.md) (P106) | fixed |
| of the 94 keys that 3.1 gives its own suites' fixtures, 23 differ in 4.0, so older nights and mutes don't excuse those | [an upgrade step](../docs/upgrading.md#from-30-or-31) |
| [the cause `other reasons` is never open](bugs/cause-other-reasons-is-never-open.md) | open |

These follow the documents, but may surprise:

- With two blank keepers beside one that has the cluster, `init` waits out its patience and exits with 4, not with 2. It founds nothing.
- A drain that begins within seconds of its node's death waits for that node, and prints only how many copies are left. A second drain ends the wait.
- A manifest's `skew` bounds an included question, even if the including file has a wider one at its top. `verify` without `--suite` takes a verdict's `skew` on trust, also against the manifest, and does not say so.
- Runs that are added to a line's last night after a resolution are still excused, since that night is compared with the line before it.

Two recorders with judges of their own then held clients' calls against the promises, while nodes were killed, paused, cut off and given old or empty disks:

| commit | seed | record | result |
| --- | --- | --- | --- |
| `5d572530` | 400117 | four nodes, 7,725 entries and 12 faults, with gates, mutes, tokens and hooks | no rule broken, of 35 tried |
| `976f4424`, with the fix of the rebuild | 400118 | five nodes, 10,637 racing calls and 16 faults, with late calls and a lost catalog | no rule broken, of 32. That is 41 promises kept, and the rest untried |

Neither judge has a rule on receipts, `init`, `--resolve` or declared machines, so those were not tried under load. Nor was a bucket, the page or a Kubernetes install tried at all.

## The count of copies

The audit walked each disk once, and read files as it went. So it could miss a pack and its successor, and count a moved file twice.
`audit/copy_count.py` lists all disks twice before it reads any. A copy counts only if both listings have it, which is stricter than before.
A run is looked at again only if a file that may hold it came or went meanwhile, and after ten such looks it is short. Its tests put a rewrite or a move between any two steps of a look.
The counts in a bucket, and from listings that an operator makes, are as they were.

## The final check of 4.0

A recorder and a judge that share no code with the product or with the audit's rules tried what earlier checks of 4.0 had left out: partitions, disk faults, a bucket, deposed leaders, and receipts under load.
They borrow only the audit's test hosts, and are kept outside the repository. **No run showed a loss, a wrong verdict or a false pass.**

### What was promised

The list was made from the brief, sections 12 and 14 of the contract, the README, and the pages on promises, workers and HTTP.

| promise | the record must show |
| --- | --- |
| an acknowledgement needs two of three replicas, or the bucket (P1, P49, P75, P90, P99) | none from a node that is cut off, while only one disk can sync, or while the bucket is away |
| what is acknowledged stays (P2, P8, P9, P51, P52, P80, P91, P106) | no later 404 on any node, and the same bytes at the end and after a rebuild |
| `held` has a confirmed witness (P3, P26) | a cut that the judge itself finds consistent and true, with "confirmed in full" |
| `never_held` is no guess (P4) | the status of a visit of every cut, or for large runs the planted one |
| verdicts are final and deterministic (P5, P15, P24, P66) | the whole report of `cutcheck check`, but for `stats`; no `running` after it; no alarm |
| no job is lost, whatever workers do (P6, P62, P150) | a final report or a rejection for each acknowledged run and recheck, with nobody asking again |
| inconsistent logs are rejected, also after a 202 (P7, P115, P140) | the problems of `cutcheck check`, and never a verdict |
| a name has one set of logs, and a deletion stands (P50, P53, P110) | one winner of each race; 404 after a 204 |
| the gate passes nothing that is failed, rejected, unvalidated or short (P43, P113, P140) | no exit code 0 once such a run is acknowledged, in each batch that it was sent to; the exact code in the end |
| a batch is whole, and `submit` exits as `check` does (P42, P61, P126) | each run once, under its true status |
| receipts witness a loss, and stop nobody else (P105) | no 412 without a loss, and positions that never fall; after one, only 412 or 503 for that client |
| the cluster recovers by itself (P55, P75, P76, P100, P101) | only listed statuses; ready within 120 s; an acknowledgement every 10 s while one node is dead, frozen or cut off |

### The runs

About a dozen clients sent JSON and column logs, singly and in bulk, with and without `Prefer`, and by `submit`. They gated at once after a 202, raced for names, mended rejections and read from any node.
Four nodes with TLS, three of them keepers, and four workers shared five cores. One worker was replaced every 25 s. The machine's load was 34 to 150, so the times are no benchmark. The bucket was moto.

| of | faults |
| --- | --- |
| the catalog's leader | killed, stopped, frozen, at a tenth of its time, or woken just as it is deposed; cut off whole, from one keeper, or for calls alone in one or both directions |
| the network | all nodes apart; a quarter of the packets lost; workers cut off |
| disks | old, empty, full, flipped bits; syncs that hang or fail, also on all nodes but one; power lost by all, also with one disk emptied |
| workers | all killed; all frozen, and woken under another leader |
| the bucket | refusing, frozen, or out of reach for the leader or the workers |
| the end of a run | the catalog lost under load, on a bucket with every disk, and rebuilt; then all disks old |

| seed | commit | what | faults | acknowledged uploads | of those, 202s of inconsistent logs | result |
| --- | --- | --- | --- | --- | --- | --- |
| 760001 | `54ea55972` | disks, a first trial | 4 | 323 | 31 | **failed by the recorder's mistake**: it never read back two runs that only a second batch had got a 202 for. Stopped in its last step |
| 760002 | `54ea55972` | bucket, 20 workers | | | | **the recorder crashed**, as it emptied a worker that had not yet started |
| 760003 | `54ea55972` | 20 workers; the bucket away for 602 s, with all workers and then the leader killed half way | 4 | 194 | 27 | all kept. A first start was stopped within seconds, to mend the recorder |
| 760004 | `54ea55972` | disks | 11 | 834 | 103 | stopped to lower the machine's load. Nothing was broken so far, but nothing was read back |
| 760005 | `199b160d7` | disks, every fault | 33 | 2,574 | 397 | all kept |
| 760006 | `e35f93c6a` | disks, five keepers, longer searches | 9 | 455 | 73 | all kept |
| 760007 | `e35f93c6a` | bucket, every fault | 30 | 2,085 | 337 | all kept |
| 760008 | `23a0d2966` | nine workers, so that nodes leave them the jobs; no rebuild | 5 | 374 | 59 | all kept |

After each run the judge is given up to 25 doctored copies of the record, each with one slip, such as a `held` turned to `never_held` or a gate's 2 turned to 0. It caught all 25 on seeds 760005 and 760007, and missed none elsewhere.

### What they showed

- After the ten minutes without a bucket, the first upload was acknowledged in 1.5 s. Three `submit`s had exited with 4 meanwhile, as their patience ran out.
- In the five whole runs, keepers logged 24 times that they ended a silent leader's session. A killed, frozen, starved or cut-off leader stopped acknowledgements for at most 3.7 s, or 6.2 s with the workers frozen too.
- **A leader that answers calls, but whose own are dropped, is the slowest case:** no acknowledgement for 7.1, 7.6 and 10.6 s on disks, and 1.0 s on a bucket. Nobody finds it silent. In the slowest case it stepped down by itself, after two rounds of 5 s
  in which no holder took its block. P75 names only dead and frozen nodes, but 10.6 s is over P87's 10 s. That was at a load of 68, and is not mended.
- With all disks old, the cluster stopped and named `cluster rebuild` if the bucket, or a machine's memory, knew better. With those gone too (760006), the client with a receipt got 412 47 times, one 503 and no other answer, `submit` exited with 4, and another client's 94 writes were served.
- Seven small histories tried `import jepsen --initial`. Each lost value failed, but for the one case that [the manual](../docs/jepsen.md) names.

Not tried: lines and mutes, hooks, expiry, zones, full-size runs, overload and its 503 after 45 s, older clients, and the choice of keepers in clusters of 50 nodes or more. Copies were not counted on the disks; power losses with an emptied disk stood in for that.
