/** Files on their way into or out of a node, each with a checksum from where its bytes entered. */
package io.cutcheck.cluster.store.scratch;
