/** What every part of a node needs to work with the others: who they are, and calls to them. */
package io.cutcheck.cluster.peer;
