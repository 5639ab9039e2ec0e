# A blind test of the tuning

Does the tuning carry over to a system that it never saw? The bar: twice as fast as `5939ae0c`, with every run fully
decided, which means every verdict decided and `confirmed in full`.

**`d586b952` missed the bar: it was 1.88 times as fast on healthy runs.** Both versions decided every run fully, and they agreed
on every status and every peak.

## Method

The [simulator and suite](trials/blind-system/README.md) were written from the contract alone, sections 1 to 9. The system is a
mobile network: 464 cells hand phones over, 16 mobility managers track them, 31 gateways tunnel their packets, and one node
upgrades the cells in waves. It has hot phones and cells, crashes, lost, late and duplicate messages, and clocks up to 4 ms apart.
A run has 2 million events and 1.4 million messages in sealed `.jsonl.zst` logs.

The suite has 41 questions: 33 `possibly`, 4 `definitely` and 4 peaks. Five have a skew bound. Simulator and suite were tried with the
old version on two runs of 24 processes and 19,000 events, one healthy and one with all seven bugs, and then frozen. No question was changed.

Each figure is one execution of `check RUN --suite suite.toml --json` under `time`, pinned to one core of an AMD EPYC, with
`CUTCHECK_JAVA_OPTS` unset. Old and new were started alternately, two at a time on two cores. Nothing was repeated.

## Figures

| run | seed | old: user + sys, s | new: user + sys, s | ratio | wall, s: old / new | peak RSS, MiB: old / new |
| --- | --- | --- | --- | --- | --- | --- |
| healthy | 101 | 47.46 + 9.91 = 57.37 | 23.69 + 8.71 = 32.40 | 1.77 | 59.4 / 36.3 | 1,145 / 965 |
| healthy | 102 | 51.32 + 8.34 = 59.66 | 23.24 + 6.19 = 29.43 | 2.03 | 66.0 / 31.0 | 1,095 / 973 |
| healthy | 103 | 45.47 + 5.83 = 51.30 | 20.16 + 7.46 = 27.62 | 1.86 | 52.3 / 30.1 | 1,067 / 983 |
| the three together | | 168.33 | 89.45 | **1.88** | | |
| all bugs | 104 | 35.85 + 6.55 = 42.40 | 11.49 + 5.94 = 17.43 | 2.43 | 45.1 / 18.0 | 1,032 / 965 |

The machine was busy with other work (load average about 70), and the figures are noisy: reading like runs took the old version
from 1.9 to 4.9 s. The miss is smaller than the spread between the runs. User time alone gives 2.15, but the measure set beforehand was user + sys.

## Verdicts

No question was undecided, `invalid` or `failed`, and none had a warning. On the healthy runs every invariant was `never_held`, and the
four `definitely` and two coverage questions `held`. With the bugs, exactly the eight questions aimed at them turned to `held`, which
finds all seven. The simulator does not know the true peaks, nor the truth of a `definitely` or coverage question in general: those rest on the two
versions' agreement and on the checker.

| peak | 101 | 102 | 103 | 104 |
| --- | --- | --- | --- | --- |
| `peak_packets_on_the_wire` | 14,702 | 15,309 | 15,176 | 15,298 |
| `peak_radio_load` | 28,785 | 28,790 | 28,874 | 33,390 |
| `fewest_cells_in_service` | 457 | 456 | 457 | 456 |
| `deepest_manager_backlog` | 59 | 68 | 65 | 58 |

## Where the time goes

- Two questions take about half of the new version's time on a healthy run, and gained only a factor of 1.25. Both ask whether one key is live on
  two of the 464 cells: `phone_served_twice_in_real_time` (a count for each key, with skew; 9.2 to 11.4 s) and
  `session_on_air_in_two_cells` (pairs and their keys; 4.4 to 6.2 s).
- Most of the gain is in the four peaks, which fell from 23 to 28 s a run to 3.5 to 5.4 s.
- Two questions were clearly slower on all three healthy runs: `packets_not_conserved` and `handover_into_dead_cell`.
  Reading was slower on two of them: 5.9, 4.7 and 4.9 s against 4.8, 4.9 and 1.9 s.

The reports' own milliseconds, old / new, the new version's dearest question first:

| question | status | 101 | 102 | 103 | 104, bugs |
| --- | --- | --- | --- | --- | --- |
| (reading the logs) | | 4,842 / 5,933 | 4,899 / 4,720 | 1,851 / 4,875 | 2,502 / 2,082 |
| `phone_served_twice_in_real_time` | never_held; held with bugs | 12,617 / 10,141 | 13,612 / 11,390 | 11,889 / 9,188 | 4,358 / 3,235 |
| `session_on_air_in_two_cells` | never_held; held with bugs | 6,469 / 6,228 | 7,619 / 4,446 | 5,380 / 4,824 | 3,909 / 2,638 |
| `deepest_manager_backlog` | measured | 9,861 / 2,730 | 10,540 / 1,865 | 10,026 / 2,322 | 11,941 / 2,133 |
| `peak_packets_on_the_wire` | measured | 5,013 / 2,315 | 6,475 / 1,423 | 5,613 / 1,626 | 3,907 / 811 |
| `packets_not_conserved` | never_held; held with bugs | 341 / 854 | 452 / 739 | 467 / 630 | 269 / 897 |
| `gateway_ahead_of_manager` | never_held | 1,323 / 604 | 1,575 / 559 | 1,096 / 945 | 1,546 / 369 |
| `address_given_twice` | never_held; held with bugs | 883 / 588 | 1,206 / 612 | 893 / 776 | 61 / 27 |
| `handover_counters_drift` | never_held | 637 / 1,000 | 560 / 478 | 825 / 412 | 1,295 / 395 |
| `too_many_cells_barred` | never_held; held with bugs | 217 / 750 | 248 / 560 | 233 / 117 | 84 / 80 |
| `two_cells_upgrade_together` | held | 606 / 437 | 528 / 342 | 471 / 546 | 373 / 239 |
| `software_two_releases_apart` | never_held | 472 / 313 | 395 / 392 | 309 / 415 | 564 / 398 |
| `handover_into_dead_cell` | held | 51 / 356 | 60 / 343 | 59 / 244 | 492 / 48 |
| `grants_do_not_add_up` | never_held | 1,180 / 376 | 901 / 313 | 1,032 / 189 | 1,264 / 969 |
| `fleet_rests_on_release_two` | held | 608 / 313 | 714 / 233 | 685 / 246 | 430 / 208 |
| `peak_radio_load` | measured | 1,002 / 269 | 1,415 / 170 | 414 / 258 | 435 / 76 |
| `serving_out_of_nowhere` | never_held | 410 / 222 | 390 / 184 | 219 / 262 | 311 / 205 |
| `slow_restart` | never_held | 1,210 / 263 | 768 / 186 | 687 / 121 | 159 / 119 |
| `more_delivered_than_injected` | never_held | 192 / 103 | 194 / 227 | 146 / 176 | 605 / 176 |
| `released_before_tunnel_moved` | never_held | 986 / 162 | 1,310 / 170 | 619 / 121 | 472 / 134 |
| `executed_without_admission` | never_held | 279 / 125 | 246 / 112 | 160 / 149 | 237 / 113 |
| `fewest_cells_in_service` | measured | 7,344 / 121 | 9,821 / 63 | 7,062 / 110 | 7,011 / 88 |
| `executed_after_guard` | never_held | 89 / 144 | 106 / 90 | 109 / 59 | 383 / 61 |
| `tunnel_goes_back` | never_held; held with bugs | 506 / 84 | 120 / 86 | 65 / 91 | 36 / 30 |
| `network_settles` | held | 69 / 121 | 70 / 47 | 95 / 68 | 58 / 45 |
| `admitted_while_barred` | never_held | 114 / 60 | 114 / 50 | 69 / 81 | 588 / 48 |
| `request_unanswered` | never_held | 54 / 64 | 75 / 49 | 81 / 42 | 61 / 46 |
| `three_cells_congested` | held | 56 / 57 | 64 / 47 | 64 / 43 | 23 / 21 |
| `packet_older_than_two_seconds` | never_held | 61 / 48 | 77 / 55 | 65 / 37 | 42 / 38 |
| `context_survives_crash` | never_held | 20 / 34 | 22 / 60 | 12 / 40 | 15 / 28 |
| `packets_left_in_buffers` | never_held | 17 / 84 | 13 / 13 | 11 / 12 | 13 / 12 |
| `tunnel_without_address` | never_held | 34 / 29 | 41 / 38 | 21 / 31 | 31 / 21 |
| `phone_registered_at_two_managers` | never_held | 119 / 28 | 115 / 35 | 76 / 32 | 170 / 1,148 |
| `context_leaked` | never_held; held with bugs | 27 / 21 | 30 / 42 | 16 / 25 | 58 / 55 |
| `wide_outage` | never_held | 148 / 39 | 38 / 24 | 205 / 21 | 351 / 220 |
| `barred_without_order` | never_held | 27 / 31 | 28 / 28 | 27 / 17 | 28 / 27 |
| `bearer_count_wrong` | never_held | 117 / 28 | 172 / 22 | 68 / 20 | 87 / 19 |
| `path_switched_twice` | never_held | 53 / 24 | 37 / 25 | 342 / 21 | 35 / 24 |
| `cell_overbooked` | never_held; held with bugs | 41 / 28 | 45 / 24 | 46 / 14 | 67 / 36 |
| `software_ahead_of_release` | never_held | 19 / 23 | 20 / 22 | 19 / 13 | 19 / 19 |
| `forwarding_is_used` | held | 36 / 18 | 14 / 8 | 17 / 12 | 9 / 7 |
| `software_downgraded` | never_held | 8 / 8 | 9 / 7 | 10 / 6 | 9 / 7 |
