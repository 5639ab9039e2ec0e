package io.cutcheck.cluster.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.TextNode;
import io.cutcheck.cluster.catalog.BatchTable.Rejected;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.cluster.simulation.VersionedTree;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What a batch keeps of its refused uploads. */
class BatchTableTest {
  @Test
  void aRejectionForWhichThereIsNoRoomOutlastsTheMendingOfAllOthers() throws Unavailable {
    BatchTable batches = LaggingSession.open(new VersionedTree()).batches();
    List<String> runs = IntStream.range(0, 25_002).mapToObj(seed -> "seed-" + seed).toList();
    for (String run : runs) {
      batches.reject("night", new Rejected(run, TextNode.valueOf("why"), 0));
    }

    assertThat(batches.rejected("night", runs.subList(0, 25_000)))
        .extracting(Rejected::run)
        .containsExactly("further+uploads");
  }
}
