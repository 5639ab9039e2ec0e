# Many spans in one tick took minutes to import

**Found by** an independent test of the importers.

**How it showed.** 20,000 spans that began in one millisecond of a coarse clock had not been imported after 120 s.

**Cause.** For each point that was placed, all points of that tick were tested against their constraints again.

**Fix.** `ReadyPoints` counts what each point still waits for, as a topological sort does. The order is the same as before.

**Test.** `ReadyPointsTest` counts how often the constraints are read. `CoarseClockTest` and `OtlpImporterTest` keep the order.

**Cost.** Two counters for each point.
