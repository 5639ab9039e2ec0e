/**
 * The runs' files: traces, reports and checkpoints. Each is immutable and named by its hash. {@link
 * io.cutcheck.previous.store.RunStore} is what the rest of a node sees.
 *
 * <p>{@code ReplicatedStore} keeps all files of a run on that run's replicas. Bytes move between
 * nodes in one way only: a node is asked to hold some files, fetches those that it lacks, and
 * confirms once they are synced. Uploads, reports, repair and catching up all use that request.
 *
 * <p>Each run is stored with a manifest, from which {@code CatalogRebuilder} can restore the
 * catalog.
 */
package io.cutcheck.previous.store;
