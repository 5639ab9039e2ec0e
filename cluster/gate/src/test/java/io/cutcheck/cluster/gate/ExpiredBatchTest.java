package io.cutcheck.cluster.gate;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.cluster.catalog.batch.MemberTable;
import io.cutcheck.cluster.catalog.order.OrderRow;
import io.cutcheck.cluster.catalog.order.StartOrder;
import io.cutcheck.cluster.catalog.suite.SuiteChoice;
import io.cutcheck.cluster.catalog.suite.SuiteVersion;
import io.cutcheck.cluster.gate.batch.BatchHead;
import org.junit.jupiter.api.Test;

/** The page and the digest judge the versions that a batch lists. */
class ExpiredBatchTest {
  private final PlayedCatalog played = new PlayedCatalog();

  @Test
  void itListsAVersionThatNoRunWasLeftToAnswer() throws Exception {
    played.add("b", 1, "nn");
    played.catalog.commit(
        tx -> {
          MemberTable.expire(tx, "b", "r0");
          return null;
        });
    String edited = PlayedCatalog.SUITE.replace("p.y", "p.z");
    String draft = SuiteVersion.draft("s", edited).exactName();
    played.use(edited);

    played.catalog.execute(
        new StartOrder(played.now(), OrderRow.Kind.CHECK, "b", SuiteChoice.of(draft)));

    assertThat(played.catalog.read(new BatchHead.Find("b", null)).head().versions())
        .map(BatchHead.Version::exact)
        .containsExactly("s@v1", draft);
  }
}
