package io.cutcheck.cluster.gate;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.cluster.gate.batch.VerdictPage;
import io.cutcheck.cluster.gate.batch.VerdictPage.RunVerdicts;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class VerdictPagerTest {
  @Test
  void aLargeBatchComesInBoundedPagesWithEachRunOnce() throws Exception {
    var played = new PlayedCatalog().add("b", 20_000, "nn").add("b", 5, "hr").add("b", 3, "nN");
    var runs = new ArrayList<RunVerdicts>();
    String after = null;
    do {
      VerdictPage page = played.batches.verdicts().page("b", "s", after, Integer.MAX_VALUE);
      assertThat(page.runs()).hasSizeLessThan(10_000);
      runs.addAll(page.runs());
      after = page.next();
    } while (after != null);

    assertThat(runs).hasSize(20_008);
    assertThat(runs.stream().map(RunVerdicts::run).distinct()).hasSize(20_008);
    assertThat(runs).filteredOn(it -> it.statuses().equals(List.of("held", "running"))).hasSize(5);
    assertThat(runs).filteredOn(it -> it.doubted().equals(List.of(1))).hasSize(3);
  }
}
