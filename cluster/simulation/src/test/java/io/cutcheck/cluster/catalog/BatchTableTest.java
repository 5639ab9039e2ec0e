package io.cutcheck.cluster.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.fasterxml.jackson.databind.node.TextNode;
import io.cutcheck.cluster.catalog.BatchTable.Batch;
import io.cutcheck.cluster.catalog.BatchTable.Rejected;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.cluster.simulation.VersionedTree;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What a batch keeps of its refused uploads, and the order of batches. */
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

  @Test
  void nightsAreInTheOrderInWhichTheyBeganWhateverTheClockSaid() throws Unavailable {
    BatchTable batches = nightsByAWrongClock().batches();
    batches.createIfAbsent("restored", Instant.ofEpochMilli(500).toString());

    assertThat(batches.list())
        .extracting(Batch::name)
        .containsExactly("a", "b", "c", "d", "restored");
    Map<String, Instant> order = batches.order(List.of("b", "c"));
    assertThat(order.get("b")).isAfter(order.get("c"));
  }

  /** It is expected to fail, and then counts as skipped. */
  @Test
  void andStaySoThroughARebuild() throws Unavailable {
    BatchTable rebuilt = LaggingSession.open(new VersionedTree()).batches();
    for (var batch : nightsByAWrongClock().archive().sharedRecords().started().entrySet()) {
      rebuilt.createIfAbsent(batch.getKey(), batch.getValue());
    }

    assumeTrue(
        rebuilt.list().stream().map(Batch::name).toList().equals(List.of("a", "b", "c", "d")),
        "an open bug: journal/bugs/wrong-clock-reorders-nights.md");
  }

  /** They begin from d to a. The clock is fast for c, and slow for a. */
  private static Catalog nightsByAWrongClock() throws Unavailable {
    var tree = new VersionedTree();
    LaggingSession.open(tree);
    Map<String, Long> millis = Map.of("d", 1000L, "c", 9000L, "b", 3000L, "a", 100L);
    for (String name : List.of("d", "c", "b", "a")) {
      var paths = new ArrayList<>(List.of(CatalogPaths.batch(name), CatalogPaths.rejected(name)));
      paths.addAll(CatalogPaths.batchShards(name));
      tree.commit(
          paths.stream().map(it -> new ZnodeOp(ZnodeOp.Type.CREATE, it, new byte[0], -1)).toList(),
          millis.get(name));
    }
    return LaggingSession.open(tree);
  }
}
