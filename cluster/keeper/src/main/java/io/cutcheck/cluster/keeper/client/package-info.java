/** Every node's way to the catalog: commands, queries and watches, at a keeper that answers. */
package io.cutcheck.cluster.keeper.client;
