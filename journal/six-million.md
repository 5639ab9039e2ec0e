# Six million runs on three small nodes

## The problem

A month of a farm is 6 million runs. [One keeper's rows](packs.md#the-bars) had coped with that, but no cluster had held them.

## The fill

`bench/farm.py FOLDER fill` founds a real cluster, stops it, and runs `Upload` and `Publish` on one keeper's rows, which it then copies to the others. That took 22 minutes.
There are 60 batches of 100,000 passing runs with one tag, whose names lie between those of all other nights, in 96,000 packs on each disk.
**The packs are real files with their hashes, but of a few bytes a run, and the rows passed through no block.** So the archive had them only from its next snapshot on, and its log was short.

Each node had one core and a heap of 2.4 GB, and was never resident with more than 2.5 GiB. Nothing limited the kernel's cache. Each figure is from one run, at a load of 35 to 75.

## What it showed

| | at first | cause | now |
| --- | --- | --- | --- |
| a killed node, until ready | 26 s | it counted all its files, and then held them against the catalog for 15 s | 9 and 12 s. It stops after 10,000 of each, and the background does the rest |
| deleting 100,000 runs | 170 s | see below; also the first snapshot was being written | 23 s |
| one upload's wait meanwhile | 33 s | probably the snapshot, whose `Thread.yield()` let few other virtual threads run. Long walks now park for a moment | 7 to 10 s, but not tried beside a snapshot again |
| counting by a tag or a prefix | not measured | it walked all matches, and by tag kept all their names | 0.08 s |
| one keeper's rows | 3.5 GB, without the tag | LZ4 can't shorten hexadecimal hashes | 1.7 GB, with zstd on the last level |

15,000 runs through `submit` took 129 s and 24.5 ms of CPU each, and on an empty cluster 129 s and 24.6 ms. The large one had deleted a batch first, so its catalog's code was warmer.
A snapshot has 1.03 GB, and was on all three disks after about two minutes. A keeper with an empty folder was ready after 117 s, when it had its 93,000 files, and had its rows after about four minutes.
The scrubber, the sweep and the survey together take 10 to 14% of an idle node's core for its first minutes, and then 4 to 6% are left in all.

Not shown: a start reads the archive's log through, which may be twice a snapshot's size. Listings with several conditions still walk their narrowest index to count.

## Deleting

I had expected the commands to be the cost. Half of all CPU was RocksDB's compaction. It was told to compact every file with many deleted rows, which keeps queues quick.
But a night's names are spread over the whole table of runs, so that was written again and again.

| option | |
| --- | --- |
| never compact for deleted rows | each block looks at the start of the queue of expiry, and would pass all that has expired lately |
| a column family for the queues | the keeper would need a list of them, and atomic flushes |
| **compact where a scan has passed 20,000 deleted rows**, with files cut at the tables' borders | knows no table, and can't change an answer |

| change | seconds |
| --- | --- |
| that, and four steps of 100 runs to a block | 45 |
| a block remembers the ranges that it has scanned, and a step reads six tables ahead; half a minute after the nodes' start | 38 |
| up to ten steps, or 150 ms; a minute and a half after it | 23 |

The nodes' age differs, so these are not each change's gain alone. The deletion keeps the leader's core busy, and checks there wait for seconds.

## Counting

A tag's index has one row for each run, with the number of its batches that have the tag, so a counter for each tag is exact. A counter for each prefix would be twenty rows a run.
Instead one name in a thousand is a landmark that counts the runs since the last (`NameCounts`), at the cost of one short scan a run.

## What failed

The first fill was lost at 5.4 million, because I started the nodes before it had ended, and the keeper threw away rows that it could not open. The fill now takes the node's lock.
