/**
 * Takes an upload from its arrival to its acknowledgement, in one direction: the router picks the
 * node, and there the pipeline validates the run, records it, and hands the trace over to its first
 * check.
 */
package io.cutcheck.previous.upload;
