# Checks of the promises

[The list](../audit/PROMISE-LIST.md) has the 98 promises of `54240ace`, and is frozen. [The races](../audit/README.md#races) hold a record against it, and were written and run by
somebody who wrote none of the product. Their first form, with 16 faults and 32 rules, found P5, P8, P9, P52, P54, P66 and P84 broken at `54240ace`. It is kept unchanged outside the
repository, and is `check` below. `python3 audit race` has all its faults and rules, and 12 more of each.

A run that fails is a bug, and is not repeated until it passes. This is every run since the fixes began.

## Runs

Each had five nodes as processes, on 4 cores of 32. Builds and other clusters shared the machine, and the load average, at the run's start and end, is the whole machine's.
Every command also had `--dir`, and named the commit's launcher.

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

## What they found

- **Run 1, P84.** Five names were deleted while their uploads waited on a stalled disk, and came back after the catalog was lost:
  [abandoned-upload-outlives-its-deletion](bugs/abandoned-upload-outlives-its-deletion.md). It was a hole in the fix of late uploads. In run 7, after the fix, none came back.
- **Run 2, P80.** A node that ran alone for 3 s took a copy from its old cluster, and was never ready in that cluster again:
  [keeper-once-alone-splits-the-cluster](bugs/keeper-once-alone-splits-the-cluster.md). It was a hole in that fix. Runs 3 and 6 left the fault out, since it ends a run. Run 8 passed it, after the fix.
- **Run 2, P43,** was no bug. The client gave a question's failures labels of different lengths. A label is a part of a fingerprint, so the second night's failure was rightly new, as the
  digests in the record show. Now a suite's runs have one label. The rule is unchanged.
- **Run 3, P55 and P75.** Two mutes took 146 and 175 s, and edits of suites 30 times as long as before: [edits-export-all-shared-records](bugs/edits-export-all-shared-records.md). A fix had caused it.
  The rule that a call is answered within 120 s was added for this, and the record judged again. In run 6, after the fix, the median edit took 0.1 to 0.9 s.
- **Run 5** shows that the new faults can find old bugs: `node-confirms-copy-for-another`, `digest-omits-a-suite` and `emoji-in-reason-breaks-reports`. The other new faults have
  not been tried on `54240ace`, so only doctored records show that their rules can fail.
- **Run 7, P84.** A run with 2,100 queries was deleted 18 s before the catalog was lost. One node still had its logs, and the rebuild made a run of them alone. Deletions are only in the
  catalog: [rebuild-forgets-acknowledged-calls](bugs/rebuild-forgets-acknowledged-calls.md), which was open at that commit.
- **Run 9** was started by one of the authors, on the last commit that changed code. It did not meet the cause of run 7, which is still there.

Run 6 was also slow in ways that break no rule, and whose cause was not looked for. A rebuild of the healthy cluster took 100 s, and a second had not ended after two minutes. The issues of a suite with one run took up to 7 s.

## The promises

At `9e26ea7c`, by runs 7 and 8. "Kept" means that no record showed a breach of the parts that the rules try: for P58 only that one node's flag lowers nothing, for P72 only that a long check ends, and for P74 only floods and that no node exits.

| | promises |
| --- | --- |
| broken | P84 |
| kept | P1 to P9, P13, P15, P24, P26, P33, P36, P43, P49 to P63, P65 to P67, P69, P74 to P76, P80, P81, P83, P85, P87, P88 |
| kept, but tried only at earlier commits | P72, P86, and the floods of P74 |
| untried | P10 to P12, P14, P16 to P23, P25, P27 to P32, P34, P35, P37 to P42, P44 to P48, P64, P68, P70, P71, P73, P77 to P79, P82, P89 to P98 |

A finding across a lost catalog is counted against P84 alone. That of run 7 is also the list's exception E3, which names P6, P9 and P54.

## What the races still lack

No run of `race` with all its faults has ended yet. They have no bucket, no zones, no restored catalog, no expiry, no mixed versions and no large runs; `audit run` has some of those.
The lost catalog comes once, so a call that is acknowledged in the moment before it is tried only by chance.
