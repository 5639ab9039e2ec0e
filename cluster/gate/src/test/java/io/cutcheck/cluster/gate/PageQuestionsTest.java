package io.cutcheck.cluster.gate;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.cluster.catalog.batch.BatchTable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Only what the page has stored is left out of a batch's standing. */
class PageQuestionsTest {
  @ParameterizedTest
  @CsvSource({
    "asked-questions, 0",
    "pay.asked-questions, 0",
    "asked-qhp0qqs9yx1w, 1",
    "pay-mon.asked-qhp0qqs9yx1w, 1"
  })
  void aSuiteCountsUnlessItIsNamedAfterItsText(String name, int leftOut) throws Exception {
    PlayedCatalog played = new PlayedCatalog().night("mon", 0);
    String version = played.store(name, "[query]\nquery = 'possibly true' # é\n");
    played.catalog.commit(
        tx -> {
          BatchTable.leaveUnanswered(tx, "mon", version);
          return null;
        });

    assertThat(played.batches.describe("mon", 1).exploratory()).hasSize(leftOut);
  }
}
