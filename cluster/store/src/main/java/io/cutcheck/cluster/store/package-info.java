/**
 * The runs' files: traces, reports and checkpoints. Each is immutable and named by its hash, and
 * all the files of a run live on that run's holders.
 *
 * <p>Bytes move between nodes in one way only: a node is asked to hold some files, fetches those
 * that it lacks, and confirms once they are synced. Upload, report, repair and catch-up all use it.
 */
package io.cutcheck.cluster.store;
