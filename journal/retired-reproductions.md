# Retired tests and reproductions

Black-box tests and reproductions that could no longer set their case up on the catalog with [one history](one-history.md), and what stands in their place.

## Calls and the node

| was | why it can't be set up | now |
| --- | --- | --- |
| `FullCatalogTest.uploadsAreRefusedBeforeTheHeapIsFullAndDeletingMakesRoom` | it waited for the 503 that kept ZooKeeper's tree within the heap. The rows are on disk, and that bound is gone | `aCatalogThatIsLargerThanTheHeapStillServes`: the same heap of 96 MB takes all 800 uploads that were the old test's upper limit, and 105 MB of suites. The old checks follow: the verdict, the listing, the deletion, no `OutOfMemoryError`. `SuiteNamesTest` has the bound on suites' texts |
| `BatchGateTest.andOfOneThatReachesNoRoute` | it was expected to fail, and counted as skipped | `andOfOneWhoseNameCannotBeDecoded` must pass, with its name and seven more |
