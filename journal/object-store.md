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

## Who does a job

An upload is checked where it was parsed, as on disks. Other jobs go to three nodes that a hash of the run's name picks. Nodes that join later
would get none of those, so idle nodes steal from the longest queues. One queue for all would have been simpler, but each of a thousand nodes
would wake for every job.

## The client

The AWS SDK, for its chain of credentials and its correction of a wrong clock. Puts carry `Content-MD5`. A SHA-256 header would cost no
extra pass, since we have that hash, but a service that doesn't know the header accepts the object unchecked.
