/**
 * The cluster's records in ZooKeeper. They are small, and name the files that hold the bulk.
 *
 * <pre>
 * /suites/SUITE                 its text
 * /runs/SHARD                   its version is the fence against clean-up
 * /runs/SHARD/RUN               the trace's hash and replicas
 * /runs/SHARD/RUN/CHECK         the job while there is one, the report's hash, the statuses
 * /filed/SHARD                  its version rises whenever a check there names a new file
 * /asked/SIZE/RUN,CHECK         an index of the ad-hoc queries, to bound them
 * /jobs/NODE/LANE,RUN,CHECK     each node's queue: an index of the unfinished checks
 * /batches/BATCH/SHARD/RUN      membership
 * /batches/BATCH/rejected/RUN   why an upload was refused
 * /alarms/RUN,CHECK             two results that should have been equal
 * /deleted/SHARD/RUN            a tombstone: the run's files may be removed
 * /predecessors/ID              a lost catalog from whose files this one was rebuilt
 * /draining                     the nodes that are to be taken away
 * /store                        where the files are: on disks, or in which bucket
 * /clock, /barrier, /id
 * </pre>
 *
 * A run costs two transactions, one to acknowledge it and one to finish its check.
 */
package io.cutcheck.previous.catalog;
