/** What all parts of the cluster share: the rule for names, hashes, time and background tasks. */
package io.cutcheck.cluster.common;
