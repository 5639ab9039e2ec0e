# The operator's recipes, carried out

Each recipe under [Recover](../docs/recovery.md), as it is written, on three real nodes with TLS and disks of their own, while the audit's clients upload, ask, edit and delete.
`python3 audit recover` waits for the words that the table quotes, does what it says, and counts three copies of every run afterwards. At the end it reads everything back, and holds the record against [the promises](../docs/promises.md).
CI does not run it.

| recipe | how | kind |
| --- | --- | --- |
| `this disk may be old`: start those | one server without power, and another rebooted | `disk_may_be_old` |
| the same: an empty machine under the name of one that is gone | | `server_gone_for_good` |
| `disk is damaged`: nothing, and delete `keeper.damaged` | a flipped bit in the newest log | `damaged_disk` |
| `can't read its folder`: mend the volume | every read of that log fails | `unreadable_disk` |
| the same, left for five minutes | `keeper.unreadable` appears | `lastingly_unreadable_disk` |
| `too many disks are damaged`: mend them | two of three, after a power cut | `damaged_disks_mended` |
| the same: move them away, and rebuild | | `damaged_disks_moved_away` |
| `another history`: nothing | a folder from before a rebuild; `keeper.foreign` appears | `other_history` |
| `different histories`: choose, and rebuild | two such folders against the one in use | `different_histories` |
| `cluster of one`: start the others | a machine that was started without `--keepers`. Clients were kept from it meanwhile | `cluster_of_one_among_others` |
| the same, with blank others: move the folder away, and rebuild | a cluster of one that has runs | `cluster_of_one_among_blank_ones` |
| `less than 64 MiB free`: make room | one disk, and all three, filled to the last block under running nodes, which then restart | `full_disk_of_one`, `full_disks_of_all` |
| `--replace-keeper`, and `not among`: delete its folder | the replaced machine returns | `replaced_server_returns` |
| `no sound copy`: move them away, and rebuild | all three damaged | `no_sound_copy` |
| most servers are gone | two lose their `keeper` folders, and keep their runs | `most_servers_gone` |
| `rebuild --force` for machines that are gone for good | two of five, across a restart. It exits with 4, with 0 by force, and then with 0. Uploads paused for the moment of the loss | `two_gone_for_good` |
| back up, and `rebuild --backup` | with every other rebuild above | |
| every `keeper` folder lost; an old one restored | `audit run --recovery`, and [with clients, also on a bucket](bugs/restored-catalog-passes-without-its-runs.md#review) | |
| a node that can't go on exits with 4 | an agent ends a thread with an error, or keeps the leader's heap full. The node exits with 4, and is started again | `lost_thread`, `exhausted_heap` |

Seed 2 went through all kinds but `two_gone_for_good`: 27,614 calls, 1,544 runs and 1,802 jobs acknowledged, and all 31 promises that it tries were kept. Seed 3 went through that one and two more, on a later build, with 263 runs. No run or verdict was lost or changed in either.
Two rebuilds of seed 2 exited with 4, and succeeded when they were repeated, as the document says.

With the fix for blank nodes, seed 7103 (`--pace 3`) went through `cluster_of_one_among_blank_ones`, `most_servers_gone`, `different_histories`, `replaced_server_returns`, `two_gone_for_good` and the two exits: 8,295 calls, 624 runs, and all 31 promises kept.
Seed 7102 was stopped for time in its tenth kind, on an overloaded machine, so it is no pass: it lacks the last reading, which two promises need. Its 19,277 calls broke none of the other 28. One of its rebuilds exited with 4, since a node was not in the cluster yet, and succeeded when repeated.

## What failed

- **The recipe for a cluster of one among blank nodes did not work.** It said to move the folder away, but the server reads it only when it starts, so all three waited for good. The blank ones meanwhile say `not among`, which the table explained as a replacement.
  The table and the log now say to stop the node and start it again.
- In that recipe, with seed 3, [a blank node said 404 for half a second](bugs/blank-node-is-ready-before-a-member-has-spoken.md). That is mended.
- Seed 3 also reported a deleted run as back. The audit's operator had deleted a name that a client then uploaded to, so it no longer deletes here.
  That excuses nothing: it still looks at every run whose deletion was acknowledged, and the checker is as it was. Only deletions that got no answer are not repeated.
- A first trial of `lost_thread` (seed 7101) asked for an upload within the 0.8 s in which the node exited, before its client had begun. The node now stays down for a session's time.

## Once more, by hand

At `2728ba34`, somebody who wrote none of the product carried out the recipes on 3 to 7 real nodes with disks, under 2 to 12 clients with a model each, in about 45,000 calls. Each brought all nodes back, as it is written.
Around the rebuilds they found five bugs, which are fixed: [an upload across a restore](bugs/upload-acknowledged-across-a-restore-is-lost.md), [a deleted binding](bugs/healthy-rebuild-revives-a-deleted-binding.md), [late nodes' rejections](bugs/late-node-without-runs-deletes-its-rejections.md), [drained nodes' copies](bugs/drained-nodes-take-the-only-copies-of-an-edit.md) and [a brief 404](bugs/run-is-404-as-a-rebuild-returns-it.md).
The exit with 4, `--force` for two lost machines, an odd tree and a bucket were left out.
