# The promises, compared

Somebody who wrote none of the product compared the documents of 3.0 with each other, with the brief and with those of 2.1. This is what became of each place.
"Tried" means once, on real processes of 3.1 on three cores of a shared machine. All else is by reading. What is **open** is among the README's known issues.

## Less than the brief, or at odds with each other

| | the place | outcome |
| --- | --- | --- |
| 1 | 1,000 machines, and sharded causality (P10) | **Open.** No night has run on so many since 1.0. A run is compressed and never sharded, so it must fit one machine; the brief's largest takes 1.2 GiB |
| 2 | "every verdict is certified", but one may be confirmed only in part | Both hold. The engine has covered every cut (P4), and `certified` says how much the checker repeated (P26). The README speaks of one measured run. See K21 |
| 3 | a late write without `Cutcheck-Sent-At`; keepers that go back | **Open** at the time of writing, each with its test: [the write](bugs/held-back-call-undoes-later-ones.md), [the keepers](bugs/old-keepers-serve-past-a-change-of-holders.md). P105 and P110 make no exception |
| 4 | ready before the files are back | [Fixed](bugs/ready-before-the-files-are-back.md). See K43 |
| 5 | no three replicas with `--copies 1` or a bucket | Stays. Each is the operator's choice, and is stated |
| 6 | an earlier engine's lost report stays 503 | [Fixed](bugs/lost-witness-holds-up-its-report.md), and tried before and after. **Open:** [the one verdict](bugs/lost-witness-is-not-found-again.md#what-is-left) whose witness is gone shows as `failed` |
| 7 | a fault adds 10 s (P87), but added 13 | **[Open](bugs/large-clusters-are-slow-after-a-fault.md).** The promise stands |
| 8 | the level rises only once every member reads it (P133), but an absent node counts for an hour | The hour stays, and both pages now say that a node which is down is no member. To count it for good would keep the level down wherever machines return under new names, and fixes of lost data wait for that level. See K32 |
| 9 | "the same answer", with limits that follow the heap | The pages agree. See P16 below |
| 10 | free steps beside the budget (P30); no budget suggested (P31) | Both promises stand, and now link to the details. The contract allows free work, and `budget = 0` needs it. Where no budget would help, naming one would be false |
| 11 | no witness under `for`, and no schedule for `definitely not linearizable` (P3, P32) | [No fault](bugs/held-for-has-no-witness.md). The contract prescribes both, and since 4.0 says so |
| 12 | what 1.0 had still works (P25), but `/admin/rebuild` and `--fail-on-new` changed | P25 holds: both came with 2.0. The contract has no `/admin`, and itself changed the gate. The glossary now leaves the former out, and points to the breaks |
| 13 | an older client passes a short batch (P113) | [Fixed](bugs/older-client-passes-short-batch.md). The changelog's sentence is about 3.0 |
| 14 | any number of nodes may go (P91), but that takes a rebuild; `cancelled` after a restore (P67) | P91 promises no loss, and names the rebuild. The second is [fixed](bugs/restore-cancels-expired-results.md) |
| 15 | what a reading token may do on the page | The page's manual was wrong, and is corrected. The narrower right is the stronger promise |
| 16 | a typo is "never a pass", but a mistyped string exits with 0 | The contract prescribes a warning, which exits with 2 only under `--strict`, since a healthy run also lacks the string of a bad state. The README claimed more, and is corrected. Tried: `check`, `submit` and the gate print the warning with the likely spelling, and `--strict` makes the first two exit with 2 |

## Weaker than at 2.1

| | outcome |
| --- | --- |
| P16 | Restored for every run within the limits of 2.1. A larger heap admits more, which users of 3.0 rely on. Tried: heaps of 400 MB and 4 GB gave the same report of 100,000 events, and only the larger took 4.2 million |
| P71, 6 s | Restored. **[Open](bugs/large-clusters-are-slow-after-a-fault.md)** from 100 nodes on |
| P76, 6 + 10 s | The same |
| P112, five minutes | Stays. No earlier text gave a time, and logs get 503 meanwhile. A shorter wait would only call more runs lost whose disks are about to return |
| P77, 12 MiB for 6 | **Not restored.** It was doubled after the audit of large runs had found a copy late. Halving it leaves runs short of a copy for up to twice as long, and that audit was not run again. `--repair-rate 6` gives the old share |
| P58 | Stays. It is as at 2.1 unless every node is given `--retention-passed` |
| P87, upgrades | Stays. 2.1 and 3.0 are released, and can't run together. Tried: from 3.0 it rolls |
| P79, the time | Restored for finding a bad copy, which is what 2.1's manual said. On a busy node its replacement waits for repair's share. Tried on idle ones: three flipped bits were mended after 6, 14 and 14 s |
| P85 | Restored. Tried on a healthy cluster, with `--force`, an older backup, both and neither: runs, a pin, a deletion, a batch and a report read as before |
| P92, refuses to start | [Fixed](bugs/node-with-another-store-keeps-running.md), and restored. If all nodes have another `--store`, they still only stay not ready, which was tried with one |
| P92, a copy of the catalog | Restored. Tried with [the first reproduction](bugs/copied-catalog-empties-bucket.md): the copy was not ready, and the owner's run was whole after three times the retention |
| P121 | Stays. `store` alone now brings the logs back. Batches, pins and suites are in the archive, and to keep them in `store` too would bring back the [second history](one-history.md) |
| three new exceptions | Those for blank nodes and old keepers have left the promises, and are bugs. A bucket must now deny an object and also leave it out of its listing, which breaks what the store has to guarantee |
| 100,000 jobs | Stated again. It bounds a node's memory, and further jobs wait in the catalog and are not refused (`QueueFollowerTest`) |

## Narrower than at 3.0

| | outcome |
| --- | --- |
| P53, 428 for a repeated plain `DELETE` | Stays. Such a call and a late copy of the first are the same bytes, so a node either refuses both or lets one destroy an acknowledged run. P9 outranks P53 |
| P67, a batch stops no job that others want | Stays. The old wording [lost another batch's jobs](bugs/cancel-stops-another-batchs-check.md), and P6 outranks it. The batch that cancelled then shows `running`, where the contract says `cancelled` |

The other changes since 3.0 add to their promises. P109 now also uses a backup that has more than the archive.

## Narrower than at 3.1

Model-labelled, by a reader who wrote none of 4.0.

| | what forces it | outcome |
| --- | --- | --- |
| P72, 75 s for 45 | nothing | Restored. 3.1 had both limits: 45 s for a full node, and 75 s in all. An upload now gets 503 after 45 s if no machine has taken its job. To lower both would have refused runs that are being read. Tried on four real nodes that took no jobs: 503 after 45.9 s, and 200 for the repetition once they did. Unlike in 3.1, the 75 s include the run's own validation |
| P50, only plain uploads | nothing but the status: the contract's section 14 gives 202 to a client that asks for it | Restored for all uploads. `EarlyAnswersTest` races nine with `Prefer`. The product needed no change |
| P133, only after 4.0 | nothing | Restored. No keeper of 4.0 leads beside an older member (`FormatUpgradeTest`). The hour for a node that is down was never in the promise, and does not apply to this upgrade |
| P21, an unknown string under `--strict` | section 12, the gate's last rule | Stays. One run is judged as before |
| P52, a 404 after a 202 | section 14: such a run "is validated later", and by P7 a rejected one is not kept | Stays. Its report and its batch keep the rejection. A client that sends no `Prefer` sees what it saw |
| P110, only calls that state their position | section 12's break: a write without `Cutcheck-Sent-At` may only add, and uploads, pins and requests never need it | Stays. The promise now also says what holds for the others |
| P87, upgrades one by one | **no rule of the contract.** It was [a choice](one-stop-upgrade.md), since 4.0 changes the gate's rows, the queue and the nodes' calls | **Not restored:** that takes running beside 3.1, which is a new design. The changelog has the step, and the promise now names the exception |

The page leads with six promises. Three limits on copies stood again under "What is not promised", and are now only in the fault model.

## Admitted, and not tried before

| | what 3.0 admitted | outcome |
| --- | --- | --- |
| K21 | a `never_held` that the checker did not confirm exits with 0 | Tried: a search of 39 million cuts says `not confirmed`, and exits with 0, or 2 with `--strict`, as the contract has it. A wrong answer would also take a bug in the engine |
| K27 | one node, a kill and a flipped bit in its archive | Tried twice, with 20 pinned runs. The node is not ready, and a rebuild exits with 2 and names the gap. `--force` kept 9 and 19 of the pins and of the batch's runs, and put it in doubt. **Open:** with one copy, a damaged block costs all later ones too |
| K30 | a lost report | See 6 |
| K32 | an older node is shut out, and no call shows the level | `/v1/cluster` now shows it. Tried: the level stayed at 1 while a node of 3.0 was away, and rose after its upgrade. Taken back to 3.0 it said why it gave 503, the others served, and upgraded again it was ready. 3.0's `cluster rebuild` is not ours to change; ours took 93 s to exit with 4 through that node. The hour was not waited for |
| K33 | a compression bomb got no answer in 120 s | Did not show. Beside nine endless searches on three nodes, four of the audit's bombs got 422 within 14 s. There were no faults meanwhile, so the cause is still not proved |
| K34 | one of twelve machines vanished; sessions ended at a start of 500 | Not tried: it takes real machines |
| K35 | idle connections hold up an election | Did not show. With TLS and over 5,000 open on the followers' four ports, a run was checked 1.6 and 0.7 s after the leader's death, and 1.0 s without them. A flood of handshakes was not tried |
| K39 | the leader's death added 13 s | **Open**, as 7. On three idle nodes it added under a second |
| K42 | no witness under `for` | See 11 |
| K43 | ready before the files are back | Fixed. Tried with 10,600 runs, of which a node lost the last, and then its whole folder. It was paused as soon as it was ready, and had them all. 50 nodes are only simulated |
| K44 | a cluster refuses a suite that `check` takes | Tried, and [mended](bugs/cluster-refuses-a-large-suite.md) |
| K45 | 1,000 real machines, and the chart on Kubernetes | Not tried: neither was to be had |

K40, K41 and K46 are questions and bars that only speed work can meet. The first two break P10 and P31, and are **open**.
