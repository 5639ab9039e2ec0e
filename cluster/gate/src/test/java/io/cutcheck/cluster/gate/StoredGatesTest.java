package io.cutcheck.cluster.gate;

import static io.cutcheck.cluster.gate.PlayedCatalog.MAIN;
import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.cluster.catalog.gate.GateTable;
import io.cutcheck.view.issues.Fingerprint;
import io.cutcheck.view.issues.Issue;
import org.junit.jupiter.api.Test;

/** No reader is shown a better answer than any of a batch's gates would give. */
class StoredGatesTest {
  private static final Baseline SINCE = new Baseline("main", null, "release");

  private final PlayedCatalog played = new PlayedCatalog();

  @Test
  void everyViewKnowsOfAStricterSince() throws Exception {
    played.night("release", 0).night("mon", 10).gate("mon", MAIN);
    assertThat(played.night("tue", 10).gate("tue", SINCE)).isOne();
    assertThat(played.gate("tue", MAIN)).as("a gate goes by its own options").isZero();

    assertThat(played.digest("tue").gate().exit()).isOne();
    assertThat(played.digest("tue").since()).isEqualTo("release");
    assertThat(played.batches.digests().results("tue", "s").gate().exit()).isOne();
    assertThat(played.batches.issues().list("s", 9).issues())
        .singleElement()
        .matches(Issue::alarming);
  }

  @Test
  void aLaxerSinceShowsUnlessAnotherGateFails() throws Exception {
    assertThat(played.night("release", 10).night("mon", 10).gate("mon", SINCE)).isZero();
    assertThat(played.digest("mon").gate().exit()).isZero();
    assertThat(played.gate("mon", MAIN)).isOne();
    assertThat(played.gate("mon", SINCE)).isZero();
    assertThat(played.digest("mon").gate().exit()).isOne();
  }

  @Test
  void whatTheOtherBatchGetsLaterCountsOnceTheGateIsRepeated() throws Exception {
    assertThat(played.night("release", 0).night("mon", 10).gate("mon", SINCE)).isOne();
    played.add("release", 20, "hn");
    assertThat(played.digest("mon").gate().exit()).isOne();
    assertThat(played.gate("mon", SINCE)).isZero();
    assertThat(played.digest("mon").gate().exit()).isZero();
  }

  @Test
  void aMuteCountsAtOnce() throws Exception {
    played.night("release", 0).night("mon", 10).gate("mon", SINCE);
    played.batches.issues().mute(played.now(), "s", new Fingerprint("x", "set").id(), null);
    assertThat(played.digest("mon").gate().exit()).isZero();
  }

  @Test
  void oneGateTooManyIsAnsweredAndSaysThatItIsNotStored() throws Exception {
    played.add("mon", 1, "hn");
    for (int gate = 0; gate <= GateTable.MOST_GATES; gate++) {
      played.add("b" + gate, 1, "nn");
      GateReport report =
          played
              .batches
              .digests()
              .gate(played.now(), "mon", "s", new Baseline(null, null, "b" + gate), 0, "");
      assertThat(report.digest().gate().exit()).isOne();
      assertThat(report.stored()).isEqualTo(gate < GateTable.MOST_GATES);
    }
  }
}
