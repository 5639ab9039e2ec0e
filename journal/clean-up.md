# Files, clean-up and repair on one history

## The problem

2.1 stored by run. A run's files shared one list of replicas, a folder and a manifest, and clean-up decided from the catalog's silence and from what manifests knew.
A move had to commit against every other change of its run, so a busy run [starved](bugs/reuploaded-busy-run-is-repaired-late.md). With [one history](one-history.md) the catalog can
simply say which copies may go. The store shrank from 12,800 lines to 6,100.

## The design

A file has a name that is never used again, `runs/RUN/HASH-STAMP.RANDOM`, and a row with its own replicas. Only another repair changes that row.

A copy is removed if, in one state of the catalog, it has a removal row, is not named, and has a stamp below the fence (`Collector`, for disks and buckets). Any other unnamed copy is set aside for `--retention`.
Unnamed files of older versions stay for good.

| question | chosen | why not the other |
| --- | --- | --- |
| names on disks | unique, as in a bucket | with `RUN/HASH`, two writers of the same bytes share a row but not their replicas, and a late `LoseFile` hits the new upload |
| a disk's stamps | the first is in the name; later ones in a map, with one floor for all that was forgotten or came before a restart | an entry for each file is about 250 bytes, or 1.8 GB on each of five nodes at 6 million runs (an estimate) |
| raising the fence | only when a removal waits, to a position that is 10 s old | at once, every checkpoint would fail the uploads under way |
| writers that take longer | they renew a hold of 20 s on the fence, from their third second on | a longer lag delays every deletion, and still starves some. In a bucket a new stamp means a new put |
| copies that nobody needs, such as a spare's | their writer asks for removal rows | set aside, each failed attempt would take its space for 14 days |
| finding repairs | each node reads its own index. Coordinators deal out that of a node that has left | if all read their own at every departure, one node of a thousand costs a reading of all files |
| old files in a bucket | found by listing their prefix, as before | keys recorded by the migration would make one wrong listing permanent |

**Losing a file** is slow on purpose. Logs need every replica's denial for five minutes, or a drain of those that are down, and no copy on any of 64 members asked. In a bucket they need an hour.
A report goes within seconds, but only if its logs are in reach. A node that goes down *during* its drain is not given up: with `--copies 1` a reboot would have lost its runs.

## Tests

`FaultyHistory` runs the real stores with stalled writers, late and repeated commands, kills, pauses, cut links, drains, and old, empty and rotten disks. `NamedCopies` looks at the disks after every change of a file's row.
Beyond the 20 seeds of each build, 800 on disks and 500 in a bucket were played, the last 200 of each after the changes below. None failed.

Six planted bugs are found. Three show within ten random histories: commands that pass the fence, a collector that ignores it, and a repair that adds no replica. A sweep that ignores the fence did not show in ten, so it has a
history of its own in `CleanUpTest`, as do a restart that forgets the stamps and a move that passes the fence.

## Wrong guesses

- Asking a replica whether it has a file stamped it. A run that was waiting for repair then kept its space for 10 s after its deletion (`RepairShareTest`). A look names nothing, so it needs no stamp.
- A report was given up as soon as its replicas denied it. With all files away for a minute, that discarded reports which could not be computed again (`UnreadableCopiesTest`).
- Retries backed off, and so overshot the end of `--repair-after` by up to 6 s. They now follow that time.
- With one node of three down, each survey had every file probed again. Now such a file costs no call, also when the node returns.
- A displaced copy went on the catalog's word alone. The protocol log then has no order between the new copy and the removal of the old, and a newcomer may have lost its disk meanwhile. The old holder now asks the replicas first.
- A blank cluster writes nothing, so it forgot a second machine that had come and gone (`DrainCommandTest`). Nodes keep a draft of the terms until the first write.

## Not built

- Files that small runs share came later: see [packs](packs.md).
- A starting node still lists its own folder once, for its figures, and reads its own index for as long as it finds something to fetch, or 15 s.
- The speed of repair was not measured on real machines. It has the same throttle as before, and a probe and a command for each file instead of each run.
