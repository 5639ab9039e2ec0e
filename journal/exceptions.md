# The exceptions

At `54240ace` the documents made twenty exceptions to the promises ([E1 to E20](#as-the-documents-had-them)), and twenty limits, excuses or looser tests had taken the place of a fix.
Somebody who wrote none of the product has settled each. One that loses data or gives a wrong answer is an **open bug**, however well it is documented.
"Tried" names a [run](promise-checks.md) or an experiment with real nodes. All else is by reading the code, the documents and the fix's test.

## E1 to E20

| | the exception | is | why, and how we know |
| --- | --- | --- | --- |
| E1 | a late upload undoes a deletion | fixed; a relative is **open** | [Fixed](bugs/late-upload-undoes-delete.md); tried by every race. A write without `Cutcheck-Sent-At` that the network holds back [is taken for new](bugs/held-back-call-undoes-later-ones.md) |
| E2 | a rebuild forgets a check or an ad-hoc query | fixed | [They are stored before they are answered](bugs/rebuild-forgets-acknowledged-calls.md). Tried: runs 13 to 15, with no excuse for the last moments |
| E3 | a rebuild forgets a cancellation, a resumption or a deletion | fixed | The same. A check that is asked for again between a restore and its rebuild [gets 503](bugs/rebuild-cancels-check-asked-again.md). A verdict that had not reached a manifest is computed again, and is `running` meanwhile, which costs time; no run met that |
| E4 | after a loss or a restore, acknowledged runs are 404 until the rebuild | fixed in part, and **open** | Tried: it was a false pass, since a gate exited 0 without its batch's failed run. [Such runs and batches now get 503](bugs/restored-catalog-passes-without-its-runs.md), and [nodes without runs wait too](bugs/absent-nodes-runs-are-not-missed.md). So do [lost deletions, pins and queries](bugs/restored-catalog-is-read-until-rebuilt.md). Tried: runs 32 and 37. Open: [a loss that only absent nodes know of](bugs/loss-is-unknown-until-a-disk-shows-it.md), and [blank nodes that start first](bugs/blank-nodes-pass-for-a-new-cluster.md), which can't be fixed; and [the moment after a split catalog with a bucket has healed](bugs/replaced-tree-is-believed-for-a-moment.md) |
| E5 | before a rebuild, lost pins expire, set-aside files go, and a name can be reused | fixed | [Nothing expires that its manifests would keep](bugs/rebuild-undoes-pin-and-renewal.md). Files that are set aside stay for the whole retention, and pinned ones for good. Other logs under a lost run's name get 503 once a node that has it is up. If they came before, the rebuild exits with 4 and names the clash. Tried: the older run came back once the newer was deleted |
| E6 | the one surviving ZooKeeper server's catalog is served, though it lags | as E4 | Tried: it showed in the same way, with no restore by an operator (`most_keepers_lost`) |
| E7 | a `never_held` may be confirmed only in part, or not at all | can't be fixed, and is no guess | The engine's search has covered every cut, or the verdict is `incomplete`. Only the second opinion is missing, which would be a second search; the contract's section 8 allows that, and `certified` says so. `verify` now [decides such a verdict again](bugs/verify-passes-false-verdict-on-trust.md). `--no-certify` is the user's choice. Tried: the races' long searches say "not confirmed", and are the generator's truth; with `audit alone`, no budget turns a needle into `never_held` |
| E8 | the checker shares the parser and the trace | narrowed; no wrong answer is known | The trace's indexes are now [audited](bugs/checker-shares-engines-indexes.md). A slip in the reader would still fool a cluster's checker, though not `verify`, and one in the query parser would fool both. Tried: the races and `audit alone` hold verdicts against an evaluator that shares nothing |
| E9 | builds differ under one engine name | fixed | [The name is 2.1](bugs/upgrade-same-engine-name.md), and `EngineNameTest` fails if reports change under it. What earlier builds of 2.0 wrote can't be relabelled |
| E10 | a lost report is promised only the same statuses | fixed, or can't be | The same engine computes the same witness. Tried: `lost_reports` in run 12, where all but `stats` is compared. An earlier engine's witness is gone with its last copy, and [the report says so](bugs/upgrade-lost-report-never-returns.md). Since 3.0 [the catalog keeps it](bugs/lost-witness-is-not-found-again.md) |
| E11 | jobs wait while a run's replicas are cut off from each other | fixed | [An outsider finishes them](bugs/replicas-cut-off-stall-jobs.md). Tried: `replicas_cut_from_each_other` shows that such a job ends, but not that it ends before the links are back |
| E12 | a job that keeps failing stays `running`, and a `failed` question waits | costs only time | Neither is a verdict, and both say why. `failed` exits with 4, and a batch lists what is set aside. No retry can decide what the tool always fails on |
| E13 | a crash costs a `definitely` search more than one checkpoint | costs only time | The result is that of a fresh search. The checker's own search has no checkpoints either, which made run 10 miss a limit |
| E14 | one copy with `--copies 1`; a bucket's durability with `--store` | the operator's choice | One node's flag [lowers nothing](bugs/one-nodes-flags-rule-the-cluster.md) (tried: `other_flags`), and a cluster that is left with one machine [takes no runs](bugs/lone-machine-acknowledges.md) |
| E15 | from 50 nodes on, `/readyz` does not wait for a node's files | costs only time; not tried | Such a node votes in nothing, answers from the catalog, and fetches what it lacks. But `/readyz` then does not mean that the next disk may be wiped; `under_replicated` does |
| E16 | with one of three ZooKeeper servers gone, another's reboot stops the cluster | can't be fixed; costs only time | A disk can't show that it is not an old copy, and the one other server may lag ([old-disks](old-disks.md)). To go on could forget an acknowledgement. Five servers bear it |
| E17 | one node rejects as `too_large` what another takes | fixed in part; the rest is the operator's choice | [A run goes to the node that it fits, or gets 503 while that is away](bugs/absent-large-node-rejects-run.md). One that exhausts even that node's heap is `too_large`, and more heap admits it. That passes nothing, since its batch records the rejection. Not tried |
| E18 | a rolling restart after a loss puts repair before the checks | costs only time | Last copies go first, on purpose. Tried: `loss_and_rolling_restart` lost nothing, with small runs. The 380 s at full size were not measured again |
| E19 | a large batch's counts may be hours old | fixed | [Counts are reused only if nothing has changed](bugs/stale-counts-hide-failures.md). The API's description still said otherwise, and was mended. The races' batches are too small to try it |
| E20 | a cluster from a copy of the `keeper` folders may use the bucket | fixed, as far as it can be | [An older copy is refused while the owner runs, and else deletes nothing](bugs/copied-catalog-empties-bucket.md). An equal copy of a stopped cluster is that cluster. Not tried; run 15 tried only a restore on a bucket |

## What had taken the place of a fix

| the limit, excuse or looser test | is | why, and how we know |
| --- | --- | --- |
| a late upload undoes a `DELETE` | fixed | E1 |
| a rebuild forgets calls, and the audit excuses it | fixed | E2 and E3. Only `audit run --short` still [excuses it](../audit/README.md#what-only-the-short-form-excuses) |
| "rebuild soon", or a lost pin expires | fixed | [No run expires while its manifests know more](bugs/rebuild-undoes-pin-and-renewal.md) |
| the protocol's suite excuses an earlier catalog's reports | still so; it hides no loss | A report that is computed again may replace the old file. That it says the same is judged from outside, by `verdicts_are_final`, and the suite still wants one verdict across the loss |
| a run of over 1,000 checks is deleted in parts | fixed | [Whole or not at all](bugs/half-deleted-run-loses-verdicts.md); tried: `crowded_deletion` |
| a hung disk holds up repair for ten minutes | fixed | [It declines](bugs/hung-store-stalls-all-repair.md); tried: `hung_disk` |
| jobs wait while replicas are cut off | fixed | E11 |
| a stopped cluster's bucket can be taken, and a copy is not refused | the operator's choice, and E20 | Only `cluster rebuild` takes a bucket, and nothing can tell a stopped cluster from a lost one |
| "pause" a rolling restart if a machine is lost | costs only time | E18 |
| "proofs of an earlier build may be refused" | fixed | E9 |
| `SchedulingRulesTest` got a looser limit, and five seeds | fixed | [The product was mended](bugs/stopping-node-begins-new-checks.md), and it plays 40. So was [a later history that missed another limit](bugs/overloaded-histories-miss-their-limits.md). So was [one history in 900](bugs/slowest-nodes-miss-a-stops-limit.md) that missed it by a second |
| `NightWaitsBenchmark` is kept out of the build | still so; costs only time | It missed its 10 s by 2.1 s at worst. Not run again, so that part of P87 is not shown |
| `BoundedSkewTest`'s floor was halved, and `GeneratorTest` has 12 seeds | the floor is back for the usual seeds; neither is about truth | The floor counts how often a skew matters. Every verdict of both is still held against brute force |
| the scrubber's 120 s, and one checker bug in fifty | undone before `54240ace` | |
| "the checker does not always finish" | can't be fixed | E7 |
| without `--suite`, `verify` passes an edited parameter | can't be fixed; the user's choice | A report alone does not say what a parameter should have been. Tried: it is confirmed "as expanded; give --suite", and with `--suite` refused. The two proofs that it no longer finds unaided cost a confirmation, and no verdict |
| questions of parity are `incomplete` | still so; costs an answer, and gives no wrong one | It exits with 3 |
| `cuts --skew` gives up on large runs | fixed | [Only beyond 32 million edges](bugs/cuts-skew-gives-up.md), and it says so |
| a witness is not always minimal | still so; the witness is true | P37 and [reasons.md](../docs/reasons.md) state the limit. The changelog did not, and was mended |
| idle connections can hold up an election | still so; costs only time | Tried: a stranger kept up to 600 open on both followers' election ports, which closed them as fast as they came. After the leader's death an upload was acknowledged in 1.2 s. The documented thousand was not reached, and a flood of handshakes not tried |

## Limits that the fixes have added

| the limit | is | why |
| --- | --- | --- |
| a larger budget, or a search after a crash, goes on only if its checkpoint has had room (P69) | costs only time, and follows from any bound | Each of a run's 10,000 queries may leave 32 MiB, and may be asked again, so [keeping all fills the disks](bugs/checkpoints-fill-disks.md). The verdict is that of a fresh search, an open job's checkpoint is never dropped, and `--query-space` buys more room |
| an acknowledgement may wait for protected work (P72) | costs only time | Where an upload and a check don't both fit, one must wait, and if that is always the check it [never ends](bugs/long-job-restarts-for-ever.md). The upload is passed on first, and gets 503 after 90 s |
| a check that is two minutes late keeps a quarter of a node's time from uploads (P72) | costs only time | Or [it waits](bugs/overloaded-histories-miss-their-limits.md) for as long as they keep coming |
| a cluster refuses a new suite of over 500,000 tokens and uses, which `check` takes (P19, P23, P25) | costs availability, for good | [Such a suite filled a node's heap](bugs/small-suite-fills-node-heap.md). It has to be split |
| suites' texts, ad-hoc queries, tags, readers' calls, headers and strangers' connections have [bounds](../docs/promises.md#limits) that follow the heap (P55, P59, P74, P98) | costs availability | Each could fill a heap or the catalog. Beyond them a call gets 503 or a 4xx, and never another answer |
| a rebuild may forget a deletion that is older than `--retention` (P53, P84) | can bring a deleted run back, and loses nothing | Its note has gone by then, [unless a disk of the roster is away](bugs/long-absent-disk-returns-deleted-run.md). It takes a copy that no node of the roster has, or a restore from before it |
| a full catalog takes no more runs | costs availability | [The other way is to lose its servers](bugs/runs-and-tags-fill-the-catalog.md) |
| between a restore and its rebuild, what the catalog has lost gets 503 | costs availability | [The other way is a false pass](bugs/restored-catalog-is-read-until-rebuilt.md) |

Somebody who wrote none of it has compared `docs/promises.md` with that of `54240ace`, and found fourteen promises worded more weakly. They are the rows above, E14 and E17.

The README's known issues are exceptions too. [promise-checks.md](promise-checks.md#the-promises) says which promises each breaks.

## A second reading of the tests that were replaced

`SchedulerTest.everyClassGetsItsShare…` and `RunClient.assertReadable` keep every assertion; the first now plays 20 seeds. Both are as strict.
`overload.py` allows one more query for each job that was taken from the fullest node. That is right for a query, but too generous by one for any other job, which the logs do not tell apart.
`StoreSimulationTest.aMisleadingBucket…` lets a verdict be computed again only if the node that published it was killed, which the promises allow.

Another reader has gone through every line that `SchedulingRulesTest`, `SchedulerTest`, `RunClient` and `Api` have lost since `54240ace`. The first three are as strict.
`Api.send` is not: it repeats one kind of 503, and so hides a wrong refusal of a plain write. [Two tests](bugs/held-back-call-undoes-later-ones.md) make up for that, but for rare ones. The repetition [has gone since](strict-tests.md).

## As the documents had them

E21 to E24 came with 3.0. An exception excuses nothing: a run that shows one has broken the promise named.

| | the documents say | source | weakens |
| --- | --- | --- | --- |
| E1 | "A known fault": an upload that is under way may store a run whose name was deleted meanwhile | promises.md | P54, P53, P8 |
| E2 | A rebuild may forget a check or an ad-hoc query that was acknowledged (202, 200) shortly before the catalog was lost: "it is 404: ask again" | promises.md; operations.md | P6, P9 |
| E3 | A rebuild may forget a cancellation, a resumption or a deletion; a deleted run "returns", or is "listed without files" | promises.md; operations.md | P6, P9, P54 |
| E4 | After a catalog is lost or restored, acknowledged runs get 404 until an operator rebuilds, and "a node that holds no run can't tell, and serves the empty catalog" | operations.md | P8, P52 |
| E5 | Until a rebuild, "a run whose pin was lost expires like any other"; set-aside files go after `--retention`; if a name was reused meanwhile, the older run does not come back | operations.md | P9, P56 |
| E6 | "Most ZooKeeper servers are gone": the survivor's catalog, which "may lack the last moments' uploads", is served before a rebuild | operations.md | P8, P52 |
| E7 | "The checker does not always finish": a `never_held` or `definitely held` may be published confirmed "in part, or not at all"; `--no-certify` checks only witnesses; `verify` exits 0 for both without `--strict` | promises.md; proofs.md | P4 ("provably"), P3 for `definitely` |
| E8 | The checker shares the parser and the trace with the engine; only `cutcheck verify` reads the raw logs, and a cluster never does | proofs.md; architecture.md | P3 ("independent") |
| E9 | "Proofs that an earlier build of 2.0 wrote may be refused", and a query "may get another method or witness than before", under one `engine` of 2.0 | CHANGELOG | P5, P25 |
| E10 | A report whose copies are all lost is computed again "with the same statuses": its witness is not promised | promises.md | P5 |
| E11 | If a run's three replicas are cut off from each other, though not from the rest, its jobs wait until a link is back | promises.md | P6 (only time, but without limit) |
| E12 | A job that keeps failing stays `running` for ever, tried every 64 minutes; a `failed` question waits until somebody asks again | promises.md | P6 |
| E13 | A crash costs a `definitely` search more than one checkpoint: the levels since the last frontier, or all of it if it ends in a schedule | search.md | P6 ("resumes"), P69 |
| E14 | With `--copies 1`, or on a cluster of one, an acknowledgement means one copy; with `--store`, it means whatever the bucket does | promises.md | P1, P2 |
| E15 | From 50 nodes on, `/readyz` says 200 before the node's files are back | promises.md | P8, P80 |
| E16 | With one of three ZooKeeper servers gone, the reboot of another stops the cluster until an operator acts | operations.md | P8 (only time, but without limit) |
| E17 | A node lowers `--max-memory-bytes` by itself, to half for a run that exhausted its heap, so sound logs get 422 `too_large` from one node and not from another | log-format.md | P5, P7, P16 |
| E18 | A rolling restart that goes on after a machine is lost puts repair before the night's checks (runs waited up to 380 s) | operations.md; performance.md | P10, P87 |
| E19 | The counts of a large finished batch may be 15 minutes (OpenAPI) or two hours (page.md) old | OpenAPI; page.md | P52, P61 |
| E20 | A cluster that is started from a copy of another's `keeper` folders passes for it, and may use its bucket | operations.md | P9 |
| E21 | A write without `Cutcheck-Sent-At` that a proxy holds back, with its close, looks like a new one | promises.md | P54, P110 |
| E22 | Blank nodes look like a new cluster, and serve an empty catalog until a node that knows better reaches them | promises.md | P8, P52, P105 |
| E23 | If most keepers go back past a change of holders, while every node that knows better is down, the cluster serves from that state | promises.md | P8, P52, P105 |
| E24 | A bucket that denies objects which it has can make a rebuild miss the newest history | promises.md | P9, P106 |

The documents of 3.0 no longer make E1 to E6.
