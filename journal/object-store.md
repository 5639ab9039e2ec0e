# Keeping runs in an object store

**The problem.** A night needs many machines for minutes, but runs on their disks pin them for 14 days.

## Removing objects safely

On a disk, a writer's confirmation and the collector's removal exclude each other inside one process. A bucket has no such place. A delete
that timed out can land minutes later, after the same bytes were uploaded again and acknowledged.

| option | |
| --- | --- |
| Keys by hash, and a grace period | Safe only while no request is later than the period |
| Keys by hash, and conditional deletes | The same bytes have the same ETag, so the condition holds just when it shouldn't |
| Bucket versioning | Operators would have to switch it on, and records would need the version |
| **A new key for every write** | A reader lists the hash's prefix first, which is one more request. The records stay as they are |

Only the last was built. The simulation lands writes and deletes up to 30 s late. It found no lost file, but a stray object that a count
missed, because an unfinished check has no file yet. A sweep now counts exactly for a sample of the runs.

## Two clusters on one bucket

An outside check pointed a staging cluster at production's prefix. It was told to run `cluster rebuild`, which is the right advice when the catalog is
lost, and looks the same from the bucket. Its short retention then deleted production's runs, while production stayed ready and went on acknowledging.

| option | |
| --- | --- |
| A flag such as `--force` | The operator who followed the first message would follow the second |
| A lease with an expiry time, or the age of an object | Compares two machines' clocks, or ours with the object store's |
| A lock by conditional writes | Not every service has them, and a lock still needs to know whether its holder is dead |
| **A heartbeat that the newcomer watches** | It times a silence of 20 s on its own clock, so a real recovery waits that long |

This is no lease: nothing is safe *because* 20 s have passed. The owner may only be paused, so the takeover has to be safe against one that wakes.
The simulation showed that it was not: an upload that was under way was acknowledged after the rebuild had listed the bucket. So the successor now names
itself first and lists afterwards, and the owner reads the name after each manifest, which costs an upload one small request. Until the rebuild is
complete, the name is marked, so that the successor's other nodes don't serve half a catalog.

The heartbeat goes on while ZooKeeper is down, since that is just when an operator thinks of rebuilding. It is written by the two coordinators and about three other
nodes at random, so a thousand nodes cost no more requests than five. As it reads and writes the bucket whether or not anybody uploads, it also gives the alert that an
outage of the object store had lacked.

Left open: a cluster that is stopped can't be told from one that is lost, and a copy of a catalog has the original's id.

## Who does a job

An upload is checked where it was parsed, as on disks. Other jobs go to three nodes that a hash of the run's name picks. Nodes that join later
would get none of those, so idle nodes steal from the longest queues. One queue for all would have been simpler, but each of a thousand nodes
would wake for every job.

## The client

The AWS SDK, for its chain of credentials and its correction of a wrong clock. Puts carry `Content-MD5`. A SHA-256 header would cost no
extra pass, since we have that hash, but a service that doesn't know the header accepts the object unchecked.

## The two stores on the same night

Five one-core virtual machines ran a cluster of each kind side by side, at 28c4db9, without TLS. S3Proxy had an eight-core machine of its
own, whose CPU is not counted. A client uploaded full-size runs (27 MB, 32 queries) at one a second for 30 s, to each cluster in turn, three
times after a warm-up. Every report equalled that of a local check. The machines' network runs through tunnels that use their cores.

| | disks | bucket |
| --- | --- | --- |
| nodes' CPU seconds a run | 2.69, 2.54, 2.63 | 2.52, 2.45, 2.50 |
| median wait from upload to last verdict, s | 3.98, 3.76, 3.80 | 3.45, 3.39, 3.49 |
| longest wait of 30, s | 7.0, 6.0, 5.0 | 6.6, 4.4, 4.9 |
| MB that the nodes sent for a run | 74, 77, 71 | 48, 38, 45 |
| longest wait when a node was killed under load, s (one trial) | 7.0 | 6.0 |
| time until every run had all its copies again (one trial) | 31 to 33 s, for the node's 2 GB | nothing to repair |

The bucket saves the nodes 4 to 6% of their CPU and two fifths of their traffic. That is too little to choose by, and the object store makes its
own copies, which S3Proxy does not. Choose by whether machines should be able to leave.

## From 3 nodes to 50, and back

The same runs, with two open for each working node. After 40 s, 47 more one-core machines started their nodes. A minute later all 47 were destroyed at
once, with 94 runs open and 20 re-checks just ordered.

| seconds | nodes | runs finished in each 10 s |
| --- | --- | --- |
| 0 to 40 | 3 | 1, 9, 9, 10 |
| 40 to 100 | 50, of which 47 work | 6, 71, 123, 149, 131, 138 |
| 100 to 210 | 3 | 1, 16, 4, 3, 6, 6, 9, 15, 15, 12, 7 |

So 15.7 times the working cores gave about 15 times the throughput within 30 s. All 741 runs were acknowledged, had the right verdicts both when they
finished and at the end, and had a sound object in the bucket. All 47 re-checks finished. This was one trial.

The three that were left worked at about half their rate for 40 s, and the longest wait was 112 s. They had inherited 94 runs and the re-checks, but
we did not find out where the time went. Twenty uploads that were cut short left a second copy of their trace. A copy with the right hash is kept until
its run goes.

## The audit against Ceph

`python3 audit run --ceph`, five nodes on one busy machine. Both runs killed and paused storage daemons and the gateway, and killed all of Ceph.

| commit, seed | faults | runs acknowledged | result |
| --- | --- | --- | --- |
| 28c4db9, 41 | 70 | 2,914 | 19 of 20 kept. A read token could cancel an ad-hoc query, which has nothing to do with the store and was fixed in ef3297c |
| 824ed9b, 42 | 51 | 1,982 | all 20 kept |

An earlier trial of three faults also showed reports that differed from the local ones. The sources had changed under it, and the launcher
had built another engine for the restarted nodes. Give a long audit a release, with `--cutcheck`.
