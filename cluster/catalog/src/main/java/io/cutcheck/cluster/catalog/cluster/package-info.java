/** What holds for the whole cluster: its clock, fence, ids, history and terms. */
package io.cutcheck.cluster.catalog.cluster;
