# The archive

## The problem

ZooKeeper chooses each block of the catalog, but keeps only the newest, and its folders can be lost or restored. So each block
is copied before anybody sees it, to two machines' disks or to a bucket ([one-history](one-history.md)). The copy must give back every acknowledged
block, notice a head that has gone back, and never become a consensus protocol of our own. `cluster/archive` is that copy.

## A block names its snapshots

The design had keepers announce snapshots by themselves, beside the log. Then each holder has to work out which snapshots belong to its
history, and two keepers can race for one pointer. Instead every block names the two newest, for 176 bytes. ZooKeeper so chooses them too, and
whoever has the head knows all that the archive must hold: the older snapshot and every block since. A holder's "am I complete?" is one function of its newest block.

A block also has the cluster's random id. Without it, a disk from another cluster with higher positions would look like a head that has gone back.

## On disks

| question | chosen | the other way |
| --- | --- | --- |
| when to refuse | a holder takes only a block that is later than all it has, and answers with its newest | three rules, for slots, snapshots and neighbours. While the head is sound nothing lies beyond it, so one rule covers them |
| who judges a refusal | the leader, by looking at the head again | the holder can't: a deposed leader's late put looks the same |
| an unconfirmed block that lost its slot | it stays, the winner goes into another segment, and hashes pick the way | replacing it needs a write in place, and a holder that knows what was confirmed |
| a torn tail, a failed write, a gap | start a new segment | truncating is one more write that can fail |
| damage in a segment | a scan finds the next record; its check covers the file's name and the offset, so a payload can't forge one | dropping the rest of the file makes one flipped bit look like an old disk |
| the index | four bytes a block, in stretches | a map with hashes is about 100 bytes a block, for up to 300,000 blocks |
| catching up | backwards from the newest block, so each chunk is proved by a hash, and only the gap moves | forwards needs the whole way first. Replay does that, since it must apply in order |
| a new holder | it is listed once it has taken a block | listed at once, two blank newcomers and a power cut would need a forced rebuild, since blank holders count as silent |

These were weighed on paper. A refusal that arrives after two others have confirmed the block is remembered, and judged against the next block.

With fewer than three machines, nodes of one machine fill the list. While members span two machines, two machines must sync. With `--copies 1`, one node will do
after 500 ms. A lone node confirms by itself only if no second was ever listed, or with `--copies 1`.

Three holders in one JVM on three cores of a busy machine, ext4, plain HTTP over loopback, one block at a time:

| | median | 99th percentile |
| --- | --- | --- |
| 1 KB, four rounds of 1,000, from a cold JVM | 4.0, 2.5, 1.8, 1.4 ms | 13.0, 8.7, 6.1, 4.7 ms |
| 64 KB, three rounds of 1,000 | 2.6, 2.7, 1.9 ms | 6.9, 9.6, 5.4 ms |
| 700 KB, three rounds of 60 | 11.1, 5.5, 6.8 ms | 20.3, 12.9, 17.0 ms |

1,001 blocks took 3,000 `fdatasync`s on the three holders, and 10 `fsync`s of folders. A snapshot of 1 GiB was written, fetched and read back in 4.9 s, within a
heap of 1.5 GB that never held it. Opening 320 MB of log from the page cache took 0.5 to 0.8 s. Blocks travel as Base64 in JSON, which is a third more bytes; nobody has tried raw bytes.

## In a bucket

The design had one sequence of write-once pointers, each naming a snapshot and a generation. **That loses data where `If-None-Match` is ignored.** A keeper and a rebuild both take
the next number, the keeper's put lands late, and the next rebuild replays the old generation. `one-sequence.pml` shows it in 15 states.

So the rule became: whoever writes a key writes the same bytes, or bytes that hide nothing.

- A generation's blocks and pointers are under its number, and ZooKeeper has chosen both.
- `generations/N` ends generation N - 1 by existing. It holds the random name. I first put that name into the keys, but then a late put of a rebuild that had failed would hide
  the real generation from gets. Now it can only stop the cluster, and the next rebuild finds everything.
- A rebuild writes that mark, and *then* looks whether the old log has grown.

The price is three gets after each put instead of one. They go side by side, so a block still takes two round trips.

`generations.pml` holds with the condition ignored: two leaders, two rebuilds and four blocks (20.7 million states), and one leader with six blocks (14.4 million). Each of five planted bugs fails it.
[trials/archive](trials/archive) has the models, and `check` runs them with Spin. `copy.pml` and `bucket.pml` are the design's own.

## What the tests found

Seeded histories of the real classes, against a plain list: 5,000 on disks and 1,000 in a bucket had no failure, and the build runs 40 of each. Seven bugs planted in the archive by
hand, and four in its callers, were tried. Trimming to the newer snapshot got past all but a side effect, and has a test of its own now. `ArchiveRaceTest` races on S3Proxy 2.6.0 and on MinIO 2025-01-20.

- One lost mark hid a bucket's whole log from a rebuild, and made the bucket look blank. The search for the last number now bears one missing object.
- A holder that was being drained counted as a full copy.
- I expected a leader that does not ask what follows the head to answer wrongly on disks. In 40 histories it never did, since holders refuse its first block. It does in a bucket.
- On reading it again: a block that is lost everywhere can't be fetched, which is the usual case with one node or a bucket. The keepers still have the rows, so the leader now stores snapshots until the hole is behind them.
  Holders read their files every hour, and in a bucket the leader reads 64 blocks a minute.

## Limits

- The archive can't see the loss of its own last blocks from every copy. The head and the nodes' sightings do.
- A holder whose last block is damaged looks like one with a torn tail, and so like an old disk. It counts as an answer, or no cluster would start after a power cut.
- If a bucket ignores the condition, the head goes back by exactly the block under way, and that block's put lands after its slot was taken again, a [spare copy](bugs/late-put-breaks-the-buckets-chain.md) bridges that slot.
- A bucket's gets are believed. One that denies two objects in a row can make a rebuild doubt or miss a generation.
