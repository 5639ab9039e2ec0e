package io.cutcheck.cluster.migration;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.cutcheck.cluster.catalog.CatalogCodec;
import io.cutcheck.cluster.catalog.Row;
import io.cutcheck.cluster.catalog.RowConversion;
import io.cutcheck.cluster.catalog.Rows;
import io.cutcheck.cluster.catalog.Transaction;
import io.cutcheck.cluster.catalog.team.TokenRow;
import io.cutcheck.cluster.common.Prefixes;
import java.util.List;

/** An order of 3.0 names its token, but not the prefixes that limit it. */
final class MissingPrefixes {
  static final RowConversion CONVERSION =
      new RowConversion("order", _ -> true, MissingPrefixes::convert);

  private MissingPrefixes() {}

  private static void convert(Transaction tx, Row row) {
    ObjectNode order = CatalogCodec.read(row.value(), ObjectNode.class);
    ObjectNode call = order.withObject("call");
    if (!call.hasNonNull("prefixes")) {
      call.putPOJO("prefixes", prefixesOf(tx, call.path("actor").asText()));
      tx.write(row.key(), CatalogCodec.write(order));
    }
  }

  /** Those of a call's actor. A token file has every name, and a revoked token none. */
  private static Prefixes prefixesOf(Rows rows, String actor) {
    Prefixes otherwise =
        actor.matches("|(read|write|admin|peer)\\.token") ? Prefixes.ANY : new Prefixes(List.of());
    return new TokenRow.All()
        .read(rows).stream()
            .filter(token -> token.name().equals(actor))
            .findAny()
            .map(TokenRow::prefixes)
            .orElse(otherwise);
  }
}
