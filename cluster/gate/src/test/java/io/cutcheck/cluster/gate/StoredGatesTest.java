package io.cutcheck.cluster.gate;

import static io.cutcheck.cluster.gate.PlayedCatalog.MAIN;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cutcheck.cluster.catalog.call.Call;
import io.cutcheck.cluster.catalog.gate.GateTable;
import io.cutcheck.cluster.catalog.order.OrderRow;
import io.cutcheck.cluster.catalog.order.StartOrder;
import io.cutcheck.cluster.common.Prefixes;
import io.cutcheck.cluster.common.Unavailable;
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
    assertThat(played.batches.issues().list("s", Prefixes.ANY, 9).issues())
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
  void oneGateTooManyTakesThePlaceOfTheLaxest() throws Exception {
    played.add("mon", 1, "hn");
    for (int gate = 0; gate <= 2 * GateTable.MOST_GATES; gate++) {
      played.add("b" + gate, 1, gate == GateTable.MOST_GATES ? "nn" : "hn");
      played.gate("mon", new Baseline(null, null, "b" + gate));
      assertThat(played.digest("mon").gate().exit()).isEqualTo(gate < GateTable.MOST_GATES ? 0 : 1);
    }
    long id = played.catalog.read(new BatchHead.Find("mon", null)).head().row().id();
    assertThat(played.catalog.read(new ReadRecords("s", null, id)).gates())
        .hasSize(GateTable.MOST_GATES);
  }

  @Test
  void aReadersGateOnlyMakesTheAnswerGraver() throws Exception {
    played.night("release", 10).night("mon", 10);
    assertThat(readersGate("mon", SINCE)).isZero();
    assertThat(played.digest("mon").gate().exit()).isOne();

    var clean = new Baseline(null, null, "clean");
    assertThat(played.night("clean", 0).gate("mon", clean)).isOne();
    played.add("clean", 20, "hn");
    assertThat(readersGate("mon", clean)).isZero();
    assertThat(played.digest("mon").gate().exit()).isOne();
  }

  @Test
  void aReadersGateDoesNotExcuseTheIssueThatFailedTheBuild() throws Exception {
    played.add("mon", 10, "hn");
    played.gate("mon", MAIN);
    played.add("trial", 10, "nh");
    played.add("tue", 5, "hn");
    played.add("tue", 5, "nh");
    assertThat(played.gate("tue", MAIN)).isOne();
    var reported = played.digest("tue").issues();
    assertThat(readersGate("tue", new Baseline(null, null, "trial"))).isOne();
    assertThat(played.digest("tue").issues()).isEqualTo(reported);
  }

  @Test
  void twoGatesThatFailForDifferentIssuesAreBothShown() throws Exception {
    played.add("mon", 10, "hn");
    played.gate("mon", MAIN);
    played.add("trial", 10, "nh");
    played.add("tue", 5, "hn");
    played.add("tue", 5, "nh");
    assertThat(played.gate("tue", MAIN)).isOne();
    assertThat(played.gate("tue", new Baseline(null, null, "trial"))).isOne();

    GateReport shown = played.batches.digests().report("tue", "s", Baseline.NONE, 0, "");

    assertThat(shown.digest().issues()).hasSize(2).allMatch(Issue::alarming);
    assertThat(shown.digest().gate().news()).isEqualTo(2);
    assertThat(shown.excused()).isEmpty();
  }

  @Test
  void aReadersLineDoesNotSoftenAGateThatHadNone() throws Exception {
    played.night("mon", 10).gate("mon", MAIN);
    assertThat(played.night("tue", 10).gate("tue", Baseline.NONE)).isOne();
    assertThat(played.batches.digests().digest("tue", "s", MAIN, 0).gate().exit()).isOne();
  }

  @Test
  void theLineThatAReaderCouldNotDeclareCountsToo() throws Exception {
    played.night("mon", 0).gate("mon", MAIN);
    played.add("tue", 1, "nn");
    assertThat(readersGate("tue", MAIN)).isEqualTo(3);
    assertThat(played.digest("tue").gate().exit()).isEqualTo(3);
  }

  @Test
  void aLateGateOfADeletedBatchIsNotRememberedByTheNextOfItsName() throws Exception {
    Call late = played.night("release", 10).night("mon", 10).now();
    played.catalog.execute(new StartOrder(played.now(), OrderRow.Kind.DELETE, "mon", null));
    played.night("mon", 10);

    assertThatThrownBy(() -> played.batches.digests().gate(late, "mon", "s", SINCE, false, 0, ""))
        .isInstanceOf(Unavailable.class);
    assertThat(played.digest("mon").gate().exit()).isOne();
  }

  private int readersGate(String batch, Baseline baseline) throws Exception {
    return played
        .batches
        .digests()
        .gate(played.now(), batch, "s", baseline, true, 0, "")
        .digest()
        .gate()
        .exit();
  }
}
