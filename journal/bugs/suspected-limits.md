# Suspected: sizes and quotas

- **`JobStealer.stealFrom`, `RunTable.readAll` and `CheckTable.readAll` read 200 records in one answer.** True, and fixed below all of them: [read-token-wedges-cluster-for-good](read-token-wedges-cluster-for-good.md).
- **`HostGuard.isOwn` ignores the port.** True, and fixed: [page-on-another-port-passes](page-on-another-port-passes.md).
- **Suites and drafts have no quota, and never leave the catalog.** True. They now have one: [small-suite-fills-node-heap](small-suite-fills-node-heap.md).
