package io.cutcheck.cluster.gate;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cutcheck.cluster.common.Prefixes;
import io.cutcheck.cluster.gate.issues.IssueOrigin;
import io.cutcheck.view.issues.Fingerprint;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class IssueTracerTest {
  private final PlayedCatalog played = new PlayedCatalog();

  /** Each night has 20 runs. */
  @ParameterizedTest
  @CsvSource({
    "0 0 9 9, n1, n2, n3",
    "9 9,     ,   n0, n1",
    "0 9 0 9, n2, n3, n3",
    "0 1 0 1, n0, n1, n3",
    "0 9 0,   n0, n1, n1"
  })
  void aSpellOutlastsTheGapsThatChanceExplains(
      String failing, String good, String bad, String latest) throws Exception {
    String[] counts = failing.split(" ");
    for (int at = 0; at < counts.length; at++) {
      played.night("n" + at, Integer.parseInt(counts[at])).gate("n" + at, PlayedCatalog.MAIN);
    }
    IssueOrigin origin = origin(Prefixes.ANY);
    assertThat(origin.lastGood() == null ? null : origin.lastGood().batch()).isEqualTo(good);
    assertThat(origin.firstBad().batch()).isEqualTo(bad);
    assertThat(origin.latest().batch()).isEqualTo(latest);
    assertThat(origin.runs()).hasSize(Math.min(5, origin.latest().failed()));
  }

  @Test
  void aNightThatCouldHaveMissedItIsNotGood() throws Exception {
    played.night("good", 0).gate("good", PlayedCatalog.MAIN);
    played.add("short", 3, "nn").gate("short", PlayedCatalog.MAIN);
    played.night("undecided", 0).add("undecided", 1, "in").gate("undecided", PlayedCatalog.MAIN);
    played.night("release", 0).gate("release", new Baseline("release", null, null));
    played.night("pr-1", 0).gate("pr-1", new Baseline(null, "main", null));
    played.use(PlayedCatalog.SUITE.replace("p.x", "p.z"));
    played.night("reworded", 0).gate("reworded", PlayedCatalog.MAIN);
    played.use(PlayedCatalog.SUITE);
    played.night("pr-2", 9).gate("pr-2", new Baseline(null, "main", null));
    assertThat(origin(Prefixes.ANY).lastGood().batch()).isEqualTo("good");
    assertThat(origin(Prefixes.ANY).firstBad().batch()).isEqualTo("pr-2");

    played.night("bad", 9).gate("bad", PlayedCatalog.MAIN);
    assertThat(origin(Prefixes.ANY).lastGood().batch()).isEqualTo("good");
    assertThat(origin(Prefixes.ANY).firstBad().batch()).isEqualTo("bad");
  }

  @Test
  void itShowsNoRunOfAForeignBatch() throws Exception {
    played.night("pay-1", 2).night("shop-1", 9);
    assertThat(origin(new Prefixes(List.of("pay"))).runs())
        .map(IssueOrigin.FailingRun::run)
        .containsExactly("r0", "r1");
    assertThatThrownBy(() -> origin(new Prefixes(List.of("bank")))).isInstanceOf(GateProblem.class);
  }

  private IssueOrigin origin(Prefixes readable) throws Exception {
    return played.batches.issues().origin("s", new Fingerprint("x", "set").id(), readable, 5);
  }
}
