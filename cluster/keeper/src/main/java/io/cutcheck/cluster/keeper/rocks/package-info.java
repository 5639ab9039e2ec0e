/** The rows in RocksDB. */
package io.cutcheck.cluster.keeper.rocks;
