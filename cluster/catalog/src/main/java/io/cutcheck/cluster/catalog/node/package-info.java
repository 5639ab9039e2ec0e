/** The nodes that are or were members: their places, limits and promises, and which are drained. */
package io.cutcheck.cluster.catalog.node;
