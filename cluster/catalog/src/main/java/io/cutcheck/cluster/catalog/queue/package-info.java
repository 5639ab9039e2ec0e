/**
 * The table of checks with its one queue of jobs, and the calls that ask for a check or cancel it.
 */
package io.cutcheck.cluster.catalog.queue;
