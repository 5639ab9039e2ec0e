/** A keeper's copy of the rows, which is a cache of the archive, and how blocks change it. */
package io.cutcheck.cluster.keeper.rows;
