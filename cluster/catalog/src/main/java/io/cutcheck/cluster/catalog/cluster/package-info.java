/** What holds for the whole cluster: its clock, fence and ids, and its nodes. */
package io.cutcheck.cluster.catalog.cluster;
