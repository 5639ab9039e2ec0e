# How each payments question scales

Milliseconds of one core at 512 processes, deciding and checking together: the best of three in one process, at commit `c0ad2bb7`.
For three runs the launcher uses only the JVM's quick compiler, so a node or a longer batch is faster. It was measured once, while other work
loaded the machine heavily, and the load changed between the columns. In the last column one shard gets
half of all payments. The command is `bench/scaling.py PAYMENTS_DIR --seed 61953`; [performance](../../docs/performance.md) has the other figures.

| milliseconds | 0.25 M | 0.5 M | 1 M | 2 M | 4 M | 2 M, hot shard |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| reading the run | 350 | 658 | 1110 | 2736 | 3987 | 2290 |
| election_safety | 15 | 20 | 17 | 23 | 35 | 25 |
| vote_once | 6 | 8 | 6 | 9 | 14 | 11 |
| leader_has_votes | 4 | 7 | 5 | 8 | 10 | 9 |
| term_monotonic | 2 | 4 | 2 | 4 | 5 | 4 |
| log_matching | 37 | 96 | 140 | 339 | 796 | 400 |
| leader_completeness | 64 | 110 | 207 | 474 | 1030 | 532 |
| state_machine_safety | 22 | 29 | 55 | 124 | 244 | 111 |
| committed_on_quorum | 83 | 165 | 299 | 879 | 1225 | 644 |
| follower_behind_leader | 21 | 22 | 31 | 45 | 48 | 56 |
| msg_term_le_sender | 33 | 69 | 133 | 309 | 507 | 277 |
| append_from_one_leader | 23 | 51 | 88 | 164 | 315 | 146 |
| eventual_leader | 40 | 80 | 122 | 220 | 302 | 171 |
| term_spread | 7 | 8 | 8 | 13 | 14 | 14 |
| lease_exclusive | 29 | 66 | 229 | 459 | 803 | 465 |
| atomicity | 14 | 29 | 41 | 70 | 170 | 76 |
| commit_abort_on_wire | 5 | 8 | 9 | 12 | 23 | 14 |
| commit_needs_votes | 5 | 7 | 6 | 9 | 24 | 10 |
| commit_after_prepare | 9 | 15 | 20 | 41 | 77 | 36 |
| decision_stable | 9 | 10 | 20 | 25 | 42 | 23 |
| prepared_resolves | 9 | 6 | 11 | 13 | 17 | 11 |
| in_doubt_time | 32 | 47 | 111 | 199 | 412 | 183 |
| locks_released | 53 | 48 | 67 | 69 | 112 | 93 |
| open_txn_cap | 3 | 3 | 6 | 5 | 6 | 5 |
| bank_total | 92 | 177 | 449 | 794 | 1597 | 659 |
| no_overdraft | 7 | 7 | 8 | 7 | 7 | 8 |
| ledger_equation | 8 | 11 | 19 | 26 | 42 | 24 |
| credits_le_committed | 64 | 94 | 203 | 311 | 548 | 301 |
| acked_le_committed | 13 | 21 | 48 | 73 | 167 | 70 |
| acked_is_durable | 26 | 25 | 46 | 69 | 137 | 48 |
| credit_conserved | 12 | 16 | 28 | 31 | 45 | 26 |
| amount_positive | 6 | 10 | 16 | 20 | 37 | 18 |
| right_shard | 9 | 15 | 25 | 38 | 63 | 36 |
| gateway_books | 4 | 8 | 8 | 15 | 18 | 10 |
| retry_budget | 4 | 6 | 4 | 5 | 7 | 6 |
| backpressure | 69 | 182 | 333 | 571 | 1621 | 857 |
| load_balance | 8 | 6 | 8 | 9 | 11 | 8 |
| epoch_not_ahead | 7 | 9 | 11 | 12 | 11 | 9 |
| replicas_converge | 47 | 10 | 14 | 27 | 39 | 20 |
| down_is_silent | 19 | 37 | 76 | 154 | 238 | 113 |
| clock_sanity | 19 | 33 | 71 | 166 | 406 | 135 |
| majority_down | 12 | 13 | 17 | 18 | 18 | 19 |
| all_shards_led | 67 | 7 | 9 | 10 | 8 | 12 |
| stale_leader | 7 | 8 | 12 | 13 | 15 | 15 |
| double_fault | 6 | 6 | 8 | 10 | 9 | 11 |
| lost_commit | 3 | 5 | 5 | 7 | 7 | 4 |
| reordered_abort | 13 | 19 | 26 | 32 | 35 | 19 |
| conflicting_prepares | 15 | 29 | 27 | 47 | 63 | 50 |
| fault_budget | 5 | 11 | 11 | 14 | 26 | 18 |
| certain_outage | 48 | 90 | 157 | 281 | 434 | 199 |
| all | 1465 | 2421 | 4382 | 9009 | 15827 | 8301 |
