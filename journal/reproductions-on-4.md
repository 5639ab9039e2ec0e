# The reproductions, a night and the fuzzers, on 4.0

**Problem.** The 252 reproductions of earlier bugs had not been run whole since [the one queue](one-queue.md). Nor had a night been played on nodes that were started as the manual says.

**Result.** No wrong verdict, false pass or loss was found, and no product code was changed. Of the 252, 237 kept their promise at the first try and five only later. Two can't judge 4.0 as they are written, and eight have only a test, of which one had been deleted.

## The reproductions

All ran on `54ea55972`, on six cores of a machine whose load was 40 to 140 on 32. They ran in four parts, up to six at once at first and two or three later. That was too many: most of the failures below are from that first quarter of an hour.

| group | scripts | kept at the first try | only a test | minutes, one at a time, at that load |
| --- | --- | --- | --- | --- |
| wrong | 7 | 7 | | 3 |
| standing | 4 | 4 | | 1 |
| cliffs | 3 | 3 | | 2 |
| slow | 2 | 1 | | 5 |
| histories | 3 | 3 | | under 1 |
| stored | 10 | 10 | | 14 |
| nights | 23 | 20 | 3 | 11 |
| inputs | 28 | 28 | | 5 |
| restores | 12 | 12 | | 13 |
| calls | 15 | 12 | 2 | 11 |
| gate | 7 | 7 | | 5 |
| imports | 16 | 16 | | 1 |
| outside | 16 | 16 | | 1 |
| acknowledged | 16 | 16 | | 16 |
| recovery | 16 | 15 | | 20 |
| passes | 31 | 30 | | 11 |
| jobs | 25 | 20 | 2 | 30 |
| checker | 18 | 17 | 1 | 3 |
| all | 252 | 237 | 8 | 153 |

The minutes are the sums of the scripts' own times. A script that was under way when a part was stopped ran again from its start. The tests of the eight that have no script were looked up, and not run here.

### Every run that did not pass

Unless a row says otherwise, later runs are on `e35f93c6a`.

| script | runs | cause |
| --- | --- | --- |
| `run-sealed-without-an-event` | **exits 1**. A copy with `b.cut` for `b.jsonl` exits 0 | the script's. It asks for the size of `b.jsonl`, which the library no longer writes, and swallows that error. So it never logs the event that it then misses. [Retired](retired-reproductions.md#the-whole-run-on-40) |
| `pinned-run-blocks-new-batch` | not set up | known: its second failing batch is excused. [Retired](retired-reproductions.md#open-and-closed-bugs) |
| `slow-leader-stalls-the-cluster` | **exits 1**: a median wait of 12.7 s, against 3.9 s with an ordinary node as slow. Three other scripts and two builds shared its cores, and it sent 2 runs a second. Then kept, alone on six cores: 0.1 s in both trials, and 621 of 623 runs decided meanwhile, at 14 a second | **not proved.** The first run's node logs are gone. A leader [gives way](bugs/slow-leader-stalls-the-cluster.md) only to a keeper that is three times as quick, and on crowded cores probably none was. The script's own notes say that its pass proves little |
| `long-job-restarts-for-ever` | not set up, twice, beside other scripts: its control took over 45 s. A copy with a third of the cuts exits 0. Then kept as it is, on three cores of its own, with a control of 40 s | the machine's speed. On cores of its own the next script's control took 43 s in 3.1, where it was stopped after that. A cold `check` of it took 93 s of CPU, and 86 in 3.1, once each |
| `long-jobs-stolen-in-circles` | not set up, twice, beside other scripts: its control took over 55 s. Then kept, on three cores of its own, with a control of 34 s | the same |
| `zeroed-spill-poisons-checkpoint` | not set up; then kept | it must catch the search between two checkpoints, and missed |
| `failed-rebuild-serves-half-a-catalog` | not set up; then kept | the port that it had drawn for its bucket was taken |
| `cancelled-night-excuses-its-retry` | kept; then not set up, in an unplanned second run on the same commit | it must cancel a check before that ends. Why it was too late was not looked into |

Four more of the gate's scripts were run twice by that accident, and kept their promise both times.

## A night on five nodes

Each node had a network namespace and a host name of its own, and the unit's command from [Deploy](../docs/operations.md#deploy): `--listen 0.0.0.0`, three `--keepers` by name, the usual ports, and credentials.
Only `--data`, the credentials' path and a heap of 3 GB differed. systemd was not used, and all five had one kernel. `cluster init` founded the cluster in 8 s.

The night had 120 payments runs, from seed 6840100: 8 of 512 processes and 2 million events, 24 of 200,000 events and 88 of 12,000. Half had planted bugs. `submit --wait` was given all five addresses.
The nodes and the client were `e35f93c6a`, and the local check `54ea55972`. It was played once.

| | |
| --- | --- |
| the fault | SIGKILL to the keeper that led both the catalog and ZooKeeper, 23 s into a night of 140 s, when 4 runs were listed. The full-size runs go first. It stayed away to the end |
| statuses and values that equal the local ones | 5,880 of 5,880, all decided |
| planted truths that they agree with | 2,299 of 2,299 |
| once that node was started again | no run lacked a copy after 8 s, there was no alarm, and it gave the same 5,880 |

## The fuzzers

Each is the oracle's plain, `--extended`, `--graphs` and `--machines` in turn, on seeds that follow one another. No verdict differed.

| commit | first seed | rounds of each | `windowsFirst` | verdicts |
| --- | --- | --- | --- | --- |
| `54ea55972` | 6841000 | 2 | no | 15,000 |
| `54ea55972` | 6841008 | 2, and 4 of the plain one | yes | 19,000 |
| `e35f93c6a` | 6842000 | 2 | no | 15,000 |
| `e35f93c6a` | 6842008 | 2 | yes | 15,000 |
| `e35f93c6a` | 6843000 | 1, without `--machines` | no | 5,000 |
| `23a0d2966` | 6844000, 6845000 and 6846000 | 1 from each | no | 22,500 |
| `23a0d2966` | 6844004, 6845004 and 6846004 | 1 from each | yes | 22,500 |

## Noticed, and left

- A keeper that had only just begun to listen answered 503 with "this node is no keeper". That is its role before its first election step.
- When Python refuses to seal a column log that lacks an event, it calls it `b.jsonl`, after its mark. The file is `b.cut`.
