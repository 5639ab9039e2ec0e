package io.cutcheck.cluster.migration;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.cutcheck.cluster.catalog.CatalogCodec;
import io.cutcheck.cluster.catalog.Row;
import io.cutcheck.cluster.catalog.RowConversion;
import io.cutcheck.cluster.catalog.Transaction;

/** 3.0 did not record which nodes run ZooKeeper, so each may until it joins again. */
final class UnknownKeepers {
  static final RowConversion CONVERSION =
      new RowConversion("node", _ -> true, UnknownKeepers::convert);

  private UnknownKeepers() {}

  private static void convert(Transaction tx, Row row) {
    ObjectNode node = CatalogCodec.read(row.value(), ObjectNode.class);
    if (!node.hasNonNull("runsZooKeeper")) {
      tx.write(row.key(), CatalogCodec.write(node.put("runsZooKeeper", true)));
    }
  }
}
