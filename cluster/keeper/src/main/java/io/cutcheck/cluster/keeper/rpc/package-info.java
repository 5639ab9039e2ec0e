/** The calls between the nodes' parts of the catalog, and their passing on in bulk. */
package io.cutcheck.cluster.keeper.rpc;
