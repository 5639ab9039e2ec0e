# Ten modules, where the design had seven

The design had `trace`, `query`, `detect`, `verify`, `generate`, `cluster` and `cli`, each knowing only those before it.
Three jobs had no place in that. These are choices of structure, so nothing was measured, and no other option was
built.

**`check`.** A verdict takes three steps: fit the query to the run, decide it, and have the evidence confirmed. `detect`
and `verify` must not know each other, so neither can do all three. The design left it to `cluster` and `cli`. That would
put the promise that every witness is confirmed in two places, and a node's report must equal a local one. Putting it in
`cluster` alone would bring the catalog and the HTTP server into every test of a verdict. So there is one small module,
and `ArchitectureTest` lets neither `cluster` nor `cli` touch a `Detector` or a `Decision`. It also has what `detect`
may not: the files to which a search spills.

**`view`.** The design had the page in `cluster`. But `check --html` needs the same diagrams with no node, and choosing
what to draw of two million events has nothing to do with replication. `cluster` keeps the routes, and the reading of
a batch's reports.

**`testkit`.** The tests of `detect`, `verify` and `check` need the same random runs, random queries and brute force. In a
test jar of `detect`, they would have put `detect` on the class path of `verify`. In `generate`, they would ship with the
product. So it is a module that knows only `trace` and `query`, and that no product code may use. The handle with which
tests kill, pause and wipe real processes is there too, since the tests of both `cluster` and `cli` need it.

## What stays as it is

- `verify` has its own log reader, evaluator and rewriting, and `testkit` a third evaluator. A shared bug would pass
  every comparison between them. The price is that a fix to the log format is made twice.
- A package may use the types of the one above it, as `detect.plan` uses `Decision`, while the entry point there calls
  down. That is a cycle, strictly speaking; the cure would be to move each module's few public types away from its front
  door. Between neighbouring packages there is none, and a test keeps it so.
