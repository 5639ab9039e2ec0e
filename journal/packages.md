# Packages, the catalog's layers, and a size that was missed

## The problem

`trace` had 120 files in one package, `cli` 105, `keeper` 76, `store` 69 and `gate` 61, so a folder's listing showed none of its ideas.
The catalog had packages, but nine of its eleven used each other in circles. The cluster had 75,400 lines of main sources, against a bar of 62,000.

## The moves

A program on javac's tree API moved each module from a table. It resolved every reference, added the imports, made public only what another package uses, and named any cycle before it wrote anything.
The first tables had two cycles. `Manifest` needed a record of `LogReader`, which became `LogOutcome`; `BatchSize` belonged with a line's history.

- **The model stays in `trace`'s own package.** The engine imports only that, so none of its files changed. The price is that a package and the one above it may use each other, as they already did in `detect`.
- **Java has no visibility for a module's packages** short of `module-info`, so many members became public. `ArchitectureTest` holds the order of the packages instead.
- **One slip:** it also renamed words in the documents, and so turned the HTTP header `Origin` into `InitialRows` in four of them. A check of the promises found that.
- **Tests mostly stayed** in their module's own package, since they play whole simulated clusters.

## The catalog's cycles

Moving classes could not end them: nearly 50 classes formed one cycle among themselves. It had four causes, and each got a change of its own.

| cause | change |
| --- | --- |
| `RunTable` and `BatchTable` each held the cascade that removes a row with all that belongs to it | `RunRemoval` and `BatchLifecycle`, above every table |
| the rows of checks lay with `CheckTable`, which writes through to batches, while batches read those rows | the rows are `check`, below `batch`; the table is in `queue`, above it |
| retention asked `Doubt`, which touches every batch | its one row is `RebuildDoubt`, beside the cluster's other state |
| rows of 3.0 were completed whenever they were read: a check's requesters from its batches, an order's prefixes from its token | the migration completes them once |

One package for runs, checks and batches would have hidden the cycles, in about 70 files. It was not built.

The last change has a cost: the upgrade now walks every check once, in bounded steps, before the cluster serves. That was not timed on a large catalog.

## What still knows an older version

All conversions of rows are in `migration`. Three kinds of knowledge are not, and were left on purpose.

| what | why it stays |
| --- | --- |
| facts that an older version never stored: a mute's rates, a gate's answer, a lost run's place in its pack, an upload's origin | a conversion would have to invent them. `gate.older` shows what guessing cost ([older-records](older-records.md)) |
| the names of files and the folders of ZooKeeper from before 3.0 | they stay where they are, since renaming a bucket's objects is a copy of all of them |
| refusing older nodes, clients and backups with a clear message | the contract asks for it |

The fingerprints of reports from before 3.0 are still read after the node serves. Reading them first would let one report whose replicas are away keep a whole cluster down.

## The size

**The bar is missed: the cluster has 78,300 lines, and the packages made it worse:** imports and package comments added about 1,000.

| where we looked | found |
| --- | --- |
| what the new rules were to replace | `Reminders`, `Affiliation` and `ArrivalClock` had gone already, as had bids, stealing and takeover. `ForeignStores` is how `init` refuses another cluster's disks, and `FormerClusters` how a forced rebuild takes them over: 80 lines together |
| members that no main source uses, by resolving every reference | 19, of which some were constants of enums, and 23 that only tests use. About 70 lines went |
| commands, queries, calls between nodes and tables that nothing sends or reads | none |
| runs of four or more lines that stand twice | parameter lists, and three small pieces that are now written once |
| plumbing that a library does | none that can go: the queues, fan-outs and batching take their time and threads from the simulation's seams, which no library does |

The wrong guess was that 4.0 had left mechanisms behind. Each that was read is there for a promise that has a test. So 62,000 needs a decision about the product. The candidates, with their whole modules' lines:

- **Stop opening catalogs from before 3.0,** and have their owners go through 3.1: about 2,700 of `migration`.
- **Keep the archive and the files in one kind of place.** Disks and buckets each have their own archive, clean-up and recovery. The bucket's side is about 3,000 lines with `s3`; the disks' side is over twice that.
- **Require an outside ZooKeeper:** 2,900 for the embedded server and its guard against old disks, which P8 rests on.
- Imports are 8,400 of the lines, and `simulation`, which only tests use, 1,700.

## Dependencies

All are at their newest release, but for these:

| stays | why |
| --- | --- |
| ZooKeeper 3.9.6, not 3.10.0 | the embedded server subclasses its internals. Each row of `cluster/zookeeper/INTERNALS.md` must first be checked against the new source, which was not done |
| JUnit 5, not 6 | the users' library runs on Java 11, and JUnit 6 needs 17 |
| Jetty 12.1.16, not 12.1.17 | the newer one's parent pom could not be resolved |
| the exec, PMD and source plug-ins | their next versions need Maven 3.9, and the project still builds with 3.8 |
| Surefire, the formatter, the servlet API and the tests' S3 server | not tried |

zstd-jni 1.6.0 wrote the same bytes as 1.5.7 for one text at levels 1 and 3. That matters, since a tar is known by its hash.
