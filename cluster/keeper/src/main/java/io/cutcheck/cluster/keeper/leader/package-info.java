/** One term of the keeper that changes the catalog: its start, and its loop of blocks. */
package io.cutcheck.cluster.keeper.leader;
