# Suspected: sizes and quotas

- **`JobStealer.stealFrom`, `RunTable.readAll` and `CheckTable.readAll` read 200 records in one answer.** True, and fixed below all of them: [read-token-wedges-cluster-for-good](read-token-wedges-cluster-for-good.md).
- **Suites and drafts have no quota, and never leave the catalog.** True, and open. Reports refer to their texts, so none can be removed, and a quota would stop `submit` for good once it was reached.
  It takes the write token, and as many bytes sent as stored.
