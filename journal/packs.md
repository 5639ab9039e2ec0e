# Small runs: many in one call, and packs

## The problem

A farm sends 100,000 runs of about 1,000 events. Each cost two files on three disks, 18 syncs, three commands and about twenty calls between client and nodes, whatever its size.

## Choices

These were weighed on paper.

| question | chosen | the other way |
| --- | --- | --- |
| what is a group | all of an upload's way: one permit, one thread, one offer to a peer | joining only at the store leaves a permit, a thread and a round of bids for each run, and the scheduler's work grows with its permits |
| the unusual run | a group only ever acknowledges. What is rejected, in conflict or larger than it looked goes on alone, as a large run does | a second place that rejects would have to agree with the first, also about other nodes' limits |
| a `PUT`'s tar | stays a whole file, though it is validated in a group | in a pack it would be cheaper. But the contract's check of promises counts copies by a file's hash, as an operator may |
| a pack's form | the parts end to end. The catalog knows where they lie | an index in every file stores that twice. A pack that replaces another does need one, as told below |
| a deleted part | every pack with one is written again, 20 s later | waiting until half is dead writes less, but bounds nothing: one pin would keep its neighbours' logs for good. A pack has only 4 MiB |
| `RUN@BATCH` | the cluster chooses, in the read that an upload needs anyway | `submit` asked twice for each run, and knew nothing of expired members |
| reports in bulk | a call that names its runs | a page of a batch's reports would give each shard all the others' |
| `submit FOLDER` | is many runs only if a process occurs in two subfolders | any folder without logs: a run with a subfolder for each host would pass host by host |

## What the tests found

- A pack with one bad byte on every copy was lost whole, since no part of a copy that was known to be bad was read. Parts are now read from any copy, and such a pack is written again before it is given up (`PackTest`).
- An independent check flipped a byte of the call's tar while its runs were being cut out, and a changed run got 201. The tar had been checked only before.
- The same check restored a backup from before a pack was written again. It named the old pack, so **the runs that had stayed were lost**, while their bytes were set aside. A successor now lies in the same folder and ends with its parts' lengths, and no pack is given up before that folder has been searched.
