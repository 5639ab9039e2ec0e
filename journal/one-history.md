# One history: the catalog as a state machine

This entry is about the decision, the rows and the commands.

## The problem

2.1 kept the truth twice: in ZooKeeper's tree, and in manifests and notes beside the runs. A restored tree went on serving and was merged with them afterwards.
Each mend added a case. The list of known issues went from 16 to 20 to 32 while `cluster/` grew from 27,600 lines to 50,300. By model-labelled cause, 180 of the
cluster's 284 files in [bugs](bugs) come from merging, inferring results afterwards, mixed versions, the bucket's ownership, operations split over transactions, or the heap.

## The decision

One leader runs commands and writes the changed rows into numbered blocks. ZooKeeper chooses each block, and nobody sees one before the archive has synced it.
Recovery is replay. These lost, in the trials from which the work began:

| option | why not |
| --- | --- |
| Ratis, MicroRaft or SOFAJRaft | as fast, but each lost about 900 acknowledged commands to an old disk, so they need the same archive and a new guard |
| holders of the archive that vote | consensus of our own; a model broke it in three ways |
| an archive that lags | losing most keepers, which is routine with a bucket, would lose acknowledged calls |
| ZooKeeper's tree as the only truth | 6 million runs are 13 GB of heap |
| SQLite for the rows | a flipped byte passed its integrity check; a large deletion held others up for 293 ms, against 10 |

It costs one stop of all nodes, two of three holders after a power cut, and a put and a get for each write with a bucket.

## Choices within it

| question | chosen | not chosen, and why |
| --- | --- | --- |
| how the two paths stand side by side | 2.1's modules are copied to `cluster/previous` and frozen; the real ones change in place. The switch is then a deletion | interfaces over both catalogs would have had to express marks, eras and manifests, and be deleted afterwards |
| what travels | commands and queries are records, sent as JSON under their class's name. A query runs on a keeper, on one snapshot | remote gets and scans: a read that takes several can mix two states, which was the cause of 16 bugs |
| a row's value | JSON. A new field needs no codec | a packed form is smaller, and can come with a later format level |
| a file's name | chosen by its writer and never used again | its hash alone: two writers of the same bytes would then have to merge two sets of replicas |
| who uses a file | a row for each use, so a lost file finds its runs | a count, which is the same fact again and finds nothing |
| a late call | each thing carries the block that set it, in its own row; only what is gone has a row in `absence` | one table for all such numbers: four more rows a run, and four for their expiry |
| a batch's results | its own copy for each version that it asked, which follows the check and outlives the run | reading the runs' checks: that is the inference that let one batch's `--only` or a shared run change another's answer |

Three things differ from the sketch. A run has tags of its own besides each batch's, since a run need not be in a batch. A rejection goes by one name, its run's or its tar's, since
an upload of that name must mend all that were sent under it. A pinned run that another batch shares leaves a deleted batch, as the manual has always said.

A batch's *summary* shows any check that its runs have, whoever asked for it, since programs ask single runs and then read that. Its digest and gate go only by what it asked itself.
The first attempt counted a single run's check as its batch's, unless the run was shared. That let one click on a run's page leave a night unchecked for a suite that nobody meant for it,
and the races still missed the checks of shared runs.

## What the model found

`CommandHistoriesTest` plays seeded histories against `PlainCatalog`, a model in maps, sends old commands again, and holds every index and total against `Recount`. Its first runs found five bugs in the commands:

| bug | mend |
| --- | --- |
| a pin that was sent before a run existed pinned it | a new run's pin carries the block that made the run |
| a repeated deletion of a batch took a pinned run that the first had left, once that was shared or unpinned | it is late if another deletion has begun since |
| a repeated rejection stood twice, as `r1` and `r1+again` | one label at a time |
| a member that came back after its expiry kept results that followed no check | it is asked again whatever its batch had asked |
| logs that came back after a loss, into a new batch, failed the command | the batch is opened first |

The model missed one that real nodes showed: an upload from before a deletion tagged a later run with the same logs, since the node had compared them anew. Any upload from before its name's deletion is now late.
They also showed that the sketch's "a run that was set later survives, but leaves the batch" is wrong for an unpin: no order of the two calls leaves such a run. A later upload now [refuses the deletion](promise-checks.md#a-deletion-beside-a-repeated-upload).

A wrong guess: that an expired member's results could simply stay when the same logs return. They can, until another batch asks the new run the same version and the two disagree for a while.

If *other* logs take the name of an expired member that did not pass, the batch gets the rejection `NAME+expired`. Replacing it in silence would let the night pass, and keeping both would count one run twice towards its declared size.

## What became of 2.1's 32 known issues

Each has its file in [bugs](bugs). Where a case can't be set up any more, its test went with the code that it tried.

| now | issues | why, or by which test |
| --- | --- | --- |
| can't be set up: nothing is merged, and a catalog that went back serves nothing | retired-nodes-keep-all-notes, replaced-deletion-rejects-a-sound-night, repeated-deletion-lets-shared-runs-come-back, raised-copies-let-a-rebuild-miss-a-node, starting-node-waits-for-slow-exports, expired-nights-note-goes-to-a-later-night, restore-binds-later-night-to-expired-ones-version, restore-loses-a-lone-binding, merged-uploads-use-up-tokens | there are no notes, manifests or exports. `LogHistoriesTest` rolls keepers back, and the audit's `catalog_lost` and `catalog_restored` excuse nothing |
| can't be set up: no older node runs beside a new one | old-node-cannot-read-newer-forms, unseen-older-versions-lose-a-run, restore-hides-runs-of-an-upgrades-last-minute, rebuild-advises-deleting-the-current-run, rebuild-revives-what-version-one-deleted, older-versions-changes-stay-unordered, half-deleted-batch-of-an-upgrade-is-shown, older-nodes-repeat-is-deleted-with-its-batch, renamed-nodes-wait-for-themselves | [the upgrade](../docs/upgrading.md) waits until all have stopped, and they refuse afterwards |
| gone: stored, not inferred | wrong-clock-reorders-nights, expired-failures-doubt-is-lost | nights are numbered rows; a member keeps its statuses (`CommandHistoriesTest`, `GateRuleTest`) |
| gone: the bucket has a log | wrong-listings-outwit-the-index, rebuild-from-a-slow-bucket-is-late | gets alone find the blocks, and a rebuild reads a snapshot and the blocks after it, not an object for each run (`BucketArchiveTest`) |
| gone: rows are on disk, and repair goes by file | unseen-heap-is-not-guarded, reuploaded-busy-run-is-repaired-late | `FullCatalogTest`, `RepairTest` |
| mended later, in the migration | replaced-tree-is-believed-for-a-moment | only the migration reads a tree that an older version may have split, and it compares the servers' (`SplitTreeTest`) |
| mended apart from the design | lost-witness-is-not-found-again, slowest-nodes-miss-a-stops-limit, misread-upload-leaves-no-rejection, turns-discard-the-checkers-work | see their files |
| a [stated limit](../docs/promises.md#what-is-not-promised) | held-back-call-undoes-later-ones, blank-nodes-pass-for-a-new-cluster, loss-is-unknown-until-a-disk-shows-it | the last is narrower: it now needs a change of holders as well |

## The runs around the switch

All shared a machine with other clusters, at a load of 50 to 140. They were made by the author of the commands; [promise-checks](promise-checks.md) has the independent ones.

| run | result |
| --- | --- |
| short audit, twice | the first stopped at 2.1's format of a backup. The second kept all 28, but nothing logged that a run was released, so the protocol's suite failed |
| short recovery audit, three times | two broke `summaries_are_whole`, as told above. The third broke `deleted_runs_stay_deleted` by its own fault: its operator deleted a name that a client, no longer kept away, then used again. That deletion is gone |
| the contract's check of promises, seed 50101, three times | the first showed the summary and the late tag, and the second the unpin. With those mended, the third broke none |
| `run --seed 50201 --recovery --expiry`, first deck, 30 faults | **34 of 37**, so its recovery deck was left out. `only_delete_cancels`: a position that was only guessed gave a wrong 200, which is mended. `no_job_is_lost`: 42 long searches were late, [partly by our fault](bugs/turns-discard-the-checkers-work.md). `attacks_are_repelled`: a bomb had no answer within 120 s, for a reason that is not proved. The last two are open |
| `large --seed 50301`, 294 full-size runs on five nodes, 11 faults with a killed leader | every verdict was the local one, but **it broke two limits, and is open**. Reads of a damaged run happened to go through other nodes, so only the scrubber found that copy, after 131 s where 120 are allowed. The audit deletes nothing while it counts copies, so its disks then filled, and seven uploads got 503 to the end |
| `run --ceph --seed 50401 --faults 10 --pace 2.5 --recovery` | 39 of 39, over 17 faults, with a lost catalog, a restored one and a bucket that was taken |

The second and third decks have not run.

## Size

The aim for `cluster/` was 38,000 lines of main code, and it is missed: there are about 52,000, where 2.1 had 50,300. `store` fell from 12,800 to 6,100 and `catalog` from 10,300 to 6,200.
But the log and its archive took 9,900, and the migration 2,500. The estimate had left little for either.
