package io.cutcheck.cluster.gate;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.view.digest.BatchDigest;
import java.util.List;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/** The scans of members, results and failures stay in step, over gaps and across pages. */
class LargeBatchTest {
  @Test
  void everyRunIsCountedWithItsOwnRows() throws Exception {
    var played = new PlayedCatalog();
    var dice = new Random(1);
    var made = new TreeMap<String, Integer>();
    for (int step = 0; step < 3000; step++) {
      String letters = List.of("nn", "hn", "nh", "hh").get(dice.nextInt(4));
      int runs = 1 + dice.nextInt(7);
      played.add("b", runs, letters);
      made.merge(letters, runs, Integer::sum);
      if (step % 100 == 0) {
        played.use("# Another version.\n" + PlayedCatalog.SUITE);
        played.add("b", 1, "hh").use(PlayedCatalog.SUITE);
      }
    }
    for (int names : List.of(0, 3, 10, 11)) {
      BatchDigest digest = played.batches.digests().digest("b", "s", Baseline.NONE, names);
      assertThat(digest.passed()).isEqualTo(made.get("nn"));
      assertThat(digest.failed()).isEqualTo(played.batches.failed("b", "s"));
      assertThat(digest.doubtful()).as("not asked").isEqualTo(30);
      assertThat(digest.queries().stream().flatMap(row -> row.groups().stream()))
          .allMatch(group -> "set".equals(group.key()) && group.runs().size() == names)
          .extracting(BatchDigest.Group::count)
          .containsExactlyInAnyOrder(
              made.get("hn") + made.get("hh"), made.get("nh") + made.get("hh"));
    }
  }
}
