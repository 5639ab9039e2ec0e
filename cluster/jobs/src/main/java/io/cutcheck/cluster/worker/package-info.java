/**
 * A process that checks a cluster's runs, and is no member of it. It runs jobs with the code of a
 * node, and reaches the queue, the catalog and the store only by calls to nodes.
 */
package io.cutcheck.cluster.worker;
