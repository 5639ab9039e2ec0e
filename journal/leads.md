# Leads

What tests and reviews have noticed, and nobody has yet shown or ruled out on the program. Worst first in each list.

**Could lose data**

- A pack whose runs 3.0 has declared lost still expires if it turns up.
- If the keepers lose their rows while a node of an abandoned restore has higher positions, `--force` takes that restore. A forced rebuild that a keeper of 3.0 leads has 3.0's gaps.
- `ForgottenRuns` drops logs that are now rejected, and compares a second cluster's stamps with the first one's deletions.
- A machine that is left alone acknowledges changes until the other's session has ended. A zone's only node that answers a passing 503 leaves that block in one zone.
- On a bucket that ignores `If-None-Match`, a late put can break the archive's chain.

**Could pass falsely**

- Blank nodes on a bucket that has runs but no archive were once ready, and answered 404.
- A leader of 3.0 drops a night's `withheld` failures.
- A misnamed log with an unknown key, one in `{"MESSAGE": …}`, and a `.tar.gpg`, were each once ignored in silence.
- Where every night has one name, a muted fingerprint may hide the history of its question's others.
- A link still fills a batch through a node of 3.0. `register_clients_are_ordered` needs only one ordered pair.
- A user's own `linearizable` query on clients' logs alone has no guard. `verify` checks a query's warnings only with `--suite`.

**Others**

- A run that 3.0 has stored can still strand on small nodes.
- An earlier engine's lost report stays 503 if its witness is not found again. Its open questions could be decided apart from it.
- After a node's death, the longest wait of a full-size run is [8 s more than under 3.0](promise-checks.md#a-night-with-a-killed-node).
- A long `for` is now cancelled at the end of its turn, and not suspended, so it may redo the bindings since its last checkpoint.
- An abandoned restore's files are never removed. A replaced keeper that is given `--add-keeper` on purpose ignores it.
- With three zones, a full holder that is alone in its zone may never be replaced.
- The alert on uploads ignores a call with many runs, which gets 200 though each of them fails.
- All teams' writers share one allowance of memory. A cluster refuses a suite of over 500,000 tokens that `check` takes.
- Importing 20,000 spans of one millisecond did not end in 200 s.
- Under a load of 200, `scripts/test-image` failed on ZooKeeper's line "Unsuccessful handshake".

## Leads that did not show

Those that showed have their files in [bugs](bugs).

| lead | how it was tried |
| --- | --- |
| `?proofs=true` on a small node | 3.0 gave 200 for 2 million events on a heap of 448 MB |
| formula cells in CSV | a real export escapes them |
| a token's expiry | there is none. A revocation held across paused and killed nodes |
| secrets in a backup | by reading, and in the first 512 KiB of one |
| a step of an order has no bound in bytes | by reading: it has one |
| texts of any length in issues and rejections | by reading, `NightCheck` bounds the former. A rejection's `file` is now cut like its message |
| a crash after the gate's call loses its webhook | by reading: events are stored before the reply |
| `RunRoutes.logs` unpacks seekable zstd | by reading: that is how `submit` sends a tar, which comes back byte for byte |
| a bucket's 403 for a missing key | by reading: it gives 503, and is never taken for absence |
| `/readyz` from 50 nodes on | in simulation |
