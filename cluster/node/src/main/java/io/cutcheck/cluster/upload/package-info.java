/**
 * Takes an upload from its arrival to its acknowledgement, in one direction: the router picks the
 * node, and there the pipeline validates the run, records it, and starts its first check on the
 * trace that is still in memory.
 */
package io.cutcheck.cluster.upload;
