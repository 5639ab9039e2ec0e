/** Puts scheduling, jobs and searches together for one node. */
package io.cutcheck.cluster.checking;
