# Leading with the event that tipped it

**The problem.** A detector returns any cut at which the condition is true, and some return the end of the run. For `dup_topup` that was 2,000,000 events, where 40 are
enough. Reasons then guessed at the cause, from the rarest sort of event on the way ([failure-keys](failure-keys.md)), and often showed the wrong lines.

**The choice.** Shrink the witness until no process's last event can be taken away with the condition still true. Its last events are then needed, and the reason
leads with one of them. The result is still a witness, so the independent checker confirms it as it would any other. It is shrunk whatever the question's `expect`
says, so that it depends only on the run and the condition.

## Making it cheap

| version | reasons, as a share of the check |
| --- | --- |
| one limit on steps, 256 sampled keys | 12% on payments with all 24 bugs, and it ran out on late witnesses of laws |
| galloping, with 10 million steps and 25 an event, and 8 million more after the first tipping event | 13.7 to 14.6% on that run |
| and a conjunction is evaluated a part at a time (in use) | 9.5% cold and 10.8% warm |

The machine was shared and its load varied, so the rows compare only roughly. That run has 31 reasons, and is the worst case: it is at the bar of a tenth, not under it. Runs with
one bug cost 0.8 to 6.3%, tollgate with all its bugs 1.7 to 4.9%, and healthy runs 0.3 to 1.2%. The limit is in steps, not time, so the result repeats. A sum over
a large threshold can reach the limit before it is minimal. The `dup_topup` witness has 48 events.

## Does it show the bug?

A scratch copy of each simulator marked the lines at which its bug acted. The runs had 512 processes and 2 million events, on seeds (7100 and up) that were not tuned on. A bug counts
by its best question.

| the line at which the bug acted | payments | tollgate |
| --- | --- | --- |
| leads the reason, and is in the opening diagram | `double_vote`, `forget_term`, `early_commit`, `overwrite_entry`, `zombie_timer`, `diverge`, `double_credit`, `split_decision`, `flip_decision`, `skip_prepare`, `lost_payment`, `early_ack`, `dup_topup` | `no_dedupe`, `rights_dup`, `trim_early`, `no_fence`, `hasty_evict`, `self_promote`, `stale_cache` |
| is in the reason, and in the diagram | `forget_vote`, `stuck_txn` | `failover`, `early_ack` |
| is only in the diagram | `long_lease` | |
| is in neither | `overdraft`, `lock_leak` | `forget_saga` |

That is 24 of 28 in both. Six more bugs of payments fail no invariant, and so have no reason.

**Where it fails.** The tipping event is where the *question* turned, which may be long after the bug acted. `overdraft` acts at the prepare, and the reason leads with the
commit that goes negative. The question for `lock_leak` reads only a count. `forget_saga`'s restart changes nothing that its question reads, and `long_lease` is something left undone.
Questions that a bug fails only at second hand, such as `state_machine_safety` for `overwrite_entry`, often miss too.

**It did not make `check` smaller.** The rarest event and its sampling are gone, but shrinking and following a value to its source added about 800 lines more than that removed.
