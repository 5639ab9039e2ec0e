package io.cutcheck.cluster.gate;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.cutcheck.cluster.catalog.CatalogCodec;
import io.cutcheck.cluster.catalog.Key;
import io.cutcheck.cluster.catalog.Transaction;
import io.cutcheck.cluster.catalog.gate.Night;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A client can't make a night larger than its batch's own. */
class NightCheckTest {
  private static final Baseline MAIN = new Baseline("main", null, null);

  private final PlayedCatalog played = new PlayedCatalog();

  @ParameterizedTest
  @CsvSource({
    "/questions/0,question",
    "/questions/0,wording",
    "/failures/0,question",
    "/failures/0,wording",
    "/failures/0,key",
    "/failures/0,fingerprint",
    "/failures/0,issue",
    "/failures/0,run",
    "/failures/0,suite",
    "/issueRuns,another"
  })
  void aNightWithAnythingThatItsBatchLacksIsRefused(String part, String field) throws Exception {
    played.night("mon", 10).gate("mon", MAIN);
    JsonNode json =
        CatalogCodec.MAPPER.valueToTree(
            played.batches.digests().report("mon", "s", MAIN, 0, "").night());
    ((ObjectNode) json.at(part)).put(field, "0".repeat(200));
    Night night = CatalogCodec.MAPPER.treeToValue(json, Night.class);

    assertThatThrownBy(() -> played.batches.record(played.now(), "mon", "s", night))
        .isInstanceOf(GateProblem.class);
  }

  @Test
  void aNightThatVersion3LetGrowTooLargeIsNeverReadAndExcusesNothing() throws Exception {
    played.night("mon", 10).gate("mon", MAIN);
    played.catalog.commit(
        tx -> {
          tx.write(
              Key.EMPTY.with("night", "s", "main", -1),
              new byte[Transaction.LARGEST_ROW_BYTES + 1]);
          return null;
        });

    assertThat(played.night("tue", 10).gate("tue", MAIN)).isOne();
    assertThat(played.night("wed", 10).gate("wed", MAIN)).isZero();
    assertThat(played.gate("mon", MAIN)).isOne();
  }
}
