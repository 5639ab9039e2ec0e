# What was suspected of the replicas

| suspicion | outcome |
| --- | --- |
| A 201 guarantees only one manifest | True. `ManifestReplicator.write` now waits for a majority that is [spread](copies-share-one-machine.md), and fails otherwise. Replicas that are no members, have nothing of the run or run 1.0 are not waited for. `SpreadTest.reportsAndManifestsNeedASecondPlaceToo` |
| A last copy is throttled if all three replicas are members | True, and [fixed](last-copy-waits-behind-repair.md) |
| A disk that is remounted read-only stays ready | True by reading. The [probe](vanished-folder-stays-ready.md) now counts any failure but a full disk. It was tried with a missing folder, and with a process that [could write no byte](last-copy-on-read-only-disk.md) |
| On a disk that ignores case, the runs `R1` and `r1` share a folder | True. Such a node now refuses the second name. `LocalReplicasTest`, on a file system in memory |
