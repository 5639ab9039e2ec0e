# Leads

What tests and reviews have noticed, and nobody has yet shown or ruled out on the program. Worst first in each list.

**Could lose data**

- A lost run's copy that comes back in a pack still expires.
- `Repacker` moves old runs into one zone while another is down. `HolderChoice.suffice` takes two nodes of one machine while the others are away.
- A gateway's page under the status 200, with an ETag and no length, confirms a put.
- A leader of 3.0 may expire runs after a newer `rebuild --force`. Folders of 3.0 have no `ensemble.json`, so they stop no second cluster.
- The fix of [restored-archives-vouch-for-stale-keeper](bugs/restored-archives-vouch-for-stale-keeper.md) misses copies on nodes with new ids.
- A second forced rebuild can reuse positions if the clock has gone back since the first, or the lost history averaged over 256 blocks a second. Its margin is then less than 3.0's.
- A drain does not know a stopped keeper for one.

**Could pass falsely**

- `MonthsOfNightsTest`'s hard workload has three misses with `-Dseed=9000`. A thinly spread surge can pass while another bug of its question fades.
- A misnamed log that begins with a line of other text is not seen to be a log.
- `submit 'missing/*' --batch`, and a tag that gets 414, exit with an error, but never tell the batch.
- A single run that logs its waits in no map looks quiet to the deadlock suites. Logs of a register's clients alone earn no warning without a `skew`.
- The recipe `acknowledged_but_lost` excuses a drop that is labelled `forget`.
- A real suite named like `asked-questions` may be taken for one of the page's.

**Others**

- Logs that are too large for the receiving node count as the same, so another large run from one path may get `RUN+twice`.
- Under `for`, bindings that each take less than a checkpoint interval are done again after a crash.
- `?proofs=true` for a large run gave 503 on a small node.
- `lock_waits_are_for_locks` fails healthy runs that clear a wait with `""`.
- A `config.json` that is only `{"init": {…}}` rejects its run.
- Importing 20,000 spans of one millisecond did not end in 200 s.
- A replaced keeper that still has `--add-keeper` adds itself again.
- An exception in `SavedPage.draw` costs the whole page.
- Under a load of 200, `scripts/test-image` failed on ZooKeeper's line "Unsuccessful handshake".
