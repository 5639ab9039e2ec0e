package io.cutcheck.cluster.gate;

import static io.cutcheck.cluster.gate.PlayedCatalog.MAIN;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cutcheck.cluster.catalog.CatalogCodec;
import io.cutcheck.cluster.catalog.Key;
import io.cutcheck.cluster.catalog.batch.BatchTable;
import io.cutcheck.cluster.catalog.batch.Doubt;
import io.cutcheck.cluster.catalog.batch.MemberTable;
import io.cutcheck.cluster.catalog.batch.Rejection;
import io.cutcheck.cluster.catalog.batch.Rejections;
import io.cutcheck.cluster.catalog.call.Call;
import io.cutcheck.cluster.catalog.gate.GateTable;
import io.cutcheck.cluster.common.Clock;
import io.cutcheck.cluster.common.Prefixes;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.cluster.gate.DigestService.Request;
import io.cutcheck.cluster.gate.batch.BatchHead;
import io.cutcheck.view.digest.BatchDigest;
import io.cutcheck.view.digest.BatchState;
import io.cutcheck.view.digest.Judgement.Source;
import io.cutcheck.view.issues.Fingerprint;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A gate's answer is recorded, and never judged again. */
class StandingTest {
  private static final Baseline BASE = new Baseline(null, "main", null);
  private static final Baseline SINCE = new Baseline(null, null, "release");

  private final PlayedCatalog played = new PlayedCatalog();

  @Test
  void aPullRequestThatPassedStaysSoWhenItsLineFixesTheBug() throws Exception {
    played.night("mon", 20).gate("mon", MAIN);
    assertThat(played.night("pr", 20).gate("pr", BASE)).isZero();
    GateReport told = report("pr");

    played.night("tue", 0).gate("tue", MAIN);

    assertThat(report("pr")).isEqualTo(told);
    assertThat(told.digest().gate().source()).isEqualTo(Source.RECORDED);
    assertThat(played.batches.digests().results("pr", "s").gate().exit()).isZero();
    assertThat(played.gate("pr", BASE)).as("a gate judges afresh").isOne();
    assertThat(shown("pr")).isEqualTo(BatchState.FAILED);
  }

  @Test
  void aPullRequestThatFailedStaysSoWhenItsLineGetsTheBug() throws Exception {
    played.night("mon", 0).gate("mon", MAIN);
    assertThat(played.night("pr", 10).gate("pr", BASE)).isOne();
    played.night("tue", 10).gate("tue", MAIN);
    assertThat(shown("pr")).isEqualTo(BatchState.FAILED);
  }

  @Test
  void readersAreShownTheVeryReportOfTheGate() throws Exception {
    played.night("mon", 10).gate("mon", MAIN);
    played.add("tue", 10, "hn").add("tue", 10, "nh");
    GateReport told = played.gate(played.now(), "tue", new Request(MAIN, false, false));
    assertThat(told.excused()).hasSize(1);
    assertThat(report("tue")).isEqualTo(told);
  }

  @Test
  void aMuteCountsOnceTheGateIsRepeated() throws Exception {
    played.night("mon", 10).gate("mon", MAIN);
    played.batches.issues().mute(played.now(), "s", new Fingerprint("x", "set").id(), null);
    assertThat(shown("mon")).isEqualTo(BatchState.FAILED);
    assertThat(played.gate("mon", MAIN)).isZero();
    assertThat(shown("mon")).isEqualTo(BatchState.EXCUSED);
  }

  @Test
  void aSinceIsNoPartOfTheStandingOfABatchWithALine() throws Exception {
    played.night("release", 0).night("mon", 10).gate("mon", MAIN);
    assertThat(played.night("tue", 10).gate("tue", MAIN)).isZero();

    DigestService.Gated mistaken =
        played
            .batches
            .digests()
            .gate(played.now(), "tue", "s", new Request(SINCE, false, false), 1, "");

    assertThat(mistaken.report().digest().gate().exit()).isOne();
    assertThat(mistaken.announced()).isFalse();
    assertThat(shown("tue")).isEqualTo(BatchState.EXCUSED);
    assertThat(played.gate("mon", new Baseline(null, null, "tue"))).isZero();
    assertThat(shown("mon")).isEqualTo(BatchState.FAILED);
  }

  @Test
  void withoutALineTheLastGateStands() throws Exception {
    assertThat(played.night("release", 10).night("mon", 10).gate("mon", Baseline.NONE)).isOne();
    assertThat(played.gate("mon", SINCE)).isZero();
    played.delete("release");
    assertThat(shown("mon")).isEqualTo(BatchState.EXCUSED);
    assertThat(played.digest("mon").since()).isEqualTo("release");
    assertThat(played.gate("mon", Baseline.NONE)).isOne();
    assertThat(shown("mon")).isEqualTo(BatchState.FAILED);
  }

  @Test
  void aReadersGateWritesNothing() throws Exception {
    played.night("clean", 0).night("release", 10).night("mon", 10).gate("mon", SINCE);
    long before = played.catalog.position();
    var request = new Request(new Baseline(null, null, "clean"), false, true);

    BatchDigest own = played.gate(played.now(), "mon", request).digest();

    assertThat(own.gate().exit()).isOne();
    assertThat(own.gate().source()).isEqualTo(Source.UNRECORDED);
    assertThat(played.catalog.position()).isEqualTo(before);
    assertThat(shown("mon")).isEqualTo(BatchState.EXCUSED);
  }

  @Test
  void aReadersGateDoesNotExcuseTheIssueThatFailedTheBuild() throws Exception {
    played.add("mon", 10, "hn").gate("mon", MAIN);
    played.add("trial", 10, "nh").add("tue", 5, "hn").add("tue", 5, "nh");
    assertThat(played.gate("tue", MAIN)).isOne();
    var reported = played.digest("tue").issues();
    assertThat(readersGate("tue", new Baseline(null, null, "trial"))).isOne();
    assertThat(played.digest("tue").issues()).isEqualTo(reported);
  }

  @Test
  void aReadersLineDoesNotSoftenAGateThatHadNone() throws Exception {
    played.night("mon", 10).gate("mon", MAIN);
    assertThat(played.night("tue", 10).gate("tue", Baseline.NONE)).isOne();
    assertThat(played.batches.digests().digest("tue", "s", MAIN, 0).gate().exit()).isOne();
  }

  @Test
  void aReadersGateIsShortOfTheLineThatItCouldNotDeclare() throws Exception {
    played.night("mon", 0).gate("mon", MAIN);
    played.add("tue", 1, "nn");
    assertThat(readersGate("tue", MAIN)).isEqualTo(3);
  }

  private int readersGate(String batch, Baseline baseline) throws Exception {
    return played
        .gate(played.now(), batch, new Request(baseline, false, true))
        .digest()
        .gate()
        .exit();
  }

  @ParameterizedTest
  @ValueSource(strings = {"run", "deletion", "swap", "rejection", "size", "line", "stop", "doubt"})
  void aBatchThatHasChangedMustBeGatedAgain(String change) throws Exception {
    assertThat(played.night("mon", 0).gate("mon", Baseline.NONE)).isZero();
    switch (change) {
      case "run" -> played.add("mon", 1, "nn");
      case "deletion" -> remove("mon", "r0");
      case "swap" -> remove("mon", "r0").add("mon", 1, "hn");
      case "rejection" -> reject("mon");
      case "size" -> played.batches.declare(played.now(), "mon", Baseline.NONE, 30);
      case "line" -> played.batches.declare(played.now(), "mon", MAIN, null);
      case "stop" -> played.batches.stop(played.now(), "mon");
      default -> played.write(Doubt::raise);
    }
    assertThat(shown("mon")).isEqualTo(BatchState.OUTDATED);
    assertThat(report("mon").markdown()).contains("must be gated again");
    int exit = played.gate("mon", Baseline.NONE);
    assertThat(shown("mon")).isNotEqualTo(BatchState.OUTDATED).matches(it -> it.exit() == exit);
  }

  @Test
  void expiryAndRepeatedDeclarationsAreNoChange() throws Exception {
    played.night("mon", 0).gate("mon", MAIN);
    played.write(tx -> MemberTable.expire(tx, "mon", "r0"));
    played.batches.declare(played.now(), "mon", MAIN, null);
    assertThat(shown("mon")).isEqualTo(BatchState.PASSED);
  }

  @Test
  void largerNightsDoNotMakeAGatedPullRequestShort() throws Exception {
    played.night("mon", 0).gate("mon", MAIN);
    assertThat(played.night("pr", 0).gate("pr", BASE)).isZero();
    played.add("tue", 100, "nn").gate("tue", MAIN);
    assertThat(shown("pr")).isEqualTo(BatchState.PASSED);
    assertThat(played.batches.list(Prefixes.ANY, null, null, false, 9))
        .allMatch(it -> it.shortfall() == null);
  }

  @Test
  void aRejectedRunIsNotAlsoMissing() throws Exception {
    played.add("mon", 3, "nn").batches.declare(played.now(), "mon", MAIN, 4);
    reject("mon");
    GateReport report = played.gate(played.now(), "mon", new Request(MAIN, false, false));
    assertThat(report.digest().gate().exit()).isEqualTo(2);
    assertThat(report.digest().shortfall()).isNull();
    assertThat(report.night().whole()).isFalse();
    assertThat(played.batches.describe("mon", 1).shortfall()).isNull();
  }

  @Test
  void aSuiteThatIsAskedAfterTheGateIsNoPartOfTheStanding() throws Exception {
    played.night("mon", 0);
    recheck("mon", "before");
    played.gate("mon", MAIN);
    String later = recheck("mon", "later");
    String edited = recheck("mon", "s");

    assertThat(played.batches.describe("mon", 1).exploratory()).containsExactly("later", edited);
    assertThat(shown("mon")).isEqualTo(BatchState.PASSED);
    assertThat(played.batches.digests().report("mon", later, Baseline.NONE, 1, "").markdown())
        .contains("no part of the batch's standing")
        .doesNotContain("the gate exits");

    played
        .batches
        .digests()
        .gate(played.now(), "mon", later, new Request(MAIN, false, false), 1, "");
    assertThat(played.batches.describe("mon", 1).exploratory()).containsExactly(edited);
  }

  @Test
  void aLineWithoutNightsIsPointedOut() throws Exception {
    played.night("mon", 10).gate("mon", MAIN);
    played.night("pr", 10).gate("pr", new Baseline(null, "mian", null));
    assertThat(report("pr").markdown()).contains("no earlier night", "Is its name right?");
    played.night("pr2", 10).gate("pr2", BASE);
    assertThat(played.digest("pr2").gate().remark()).isEmpty();
  }

  @Test
  void aHeldBackGateDoesNotReplaceALaterAnswer() throws Exception {
    Call late = played.night("release", 10).night("mon", 10).now();
    assertThat(played.gate("mon", Baseline.NONE)).isOne();
    played.gate(late, "mon", new Request(SINCE, false, false));
    assertThat(shown("mon")).isEqualTo(BatchState.FAILED);
  }

  @Test
  void aGateThatIsOvertakenDoesNotSayThatItIsRecorded() throws Exception {
    Call late = played.night("release", 10).night("mon", 10).now();
    played.gate("mon", Baseline.NONE);
    for (Call call : List.of(late, played.now().asUndated())) {
      DigestService.Gated held =
          played.batches.digests().gate(call, "mon", "s", new Request(SINCE, false, false), 1, "");
      assertThat(held.report().digest().gate().source()).isEqualTo(Source.UNRECORDED);
      assertThat(held.announced()).isFalse();
      assertThat(shown("mon")).isEqualTo(BatchState.FAILED);
    }
  }

  @Test
  void aGateThatHasWaitedForMoreStandsWhateverItsOptions() throws Exception {
    Call waiting = played.night("mon", 0).now().asUndated();
    played.batches.declare(played.now(), "mon", MAIN, 21);
    assertThat(played.gate("mon", MAIN)).isEqualTo(3);
    GateReport told =
        played.add("mon", 1, "nn").gate(waiting, "mon", new Request(MAIN, true, false));
    assertThat(told.digest().gate().exit()).isZero();
    assertThat(report("mon")).isEqualTo(told);
  }

  @Test
  void aGateWithOtherOptionsNeedsNoPosition() throws Exception {
    played.night("mon", 0).gate("mon", MAIN);
    GateReport told = played.gate(played.now().asUndated(), "mon", new Request(MAIN, true, false));
    assertThat(told.digest().gate().source()).isEqualTo(Source.RECORDED);
  }

  @Test
  void aGateGivesItsBatchTheLineThatItNames() throws Exception {
    GateReport told =
        played.night("mon", 5).gate(played.now(), "mon", new Request(MAIN, false, false));
    assertThat(played.batches.record(played.now(), "mon", "s", told.night()).line())
        .isEqualTo("main");
    assertThat(report("mon")).isEqualTo(told);
    assertThatThrownBy(() -> played.gate(played.now(), "mon", new Request(BASE, false, false)))
        .hasMessageContaining("has the line main");
  }

  @Test
  void aPullRequestsIssueKeepsItsIdWhenAnotherShardArrives() throws Exception {
    var first = new Fingerprint("x", "restart");
    played.add("pr", 10, "xy", Map.of(first, 1)).gate("pr", BASE);
    played.add("pr", 10, "xy", Map.of(new Fingerprint("x", "renew"), 5)).gate("pr", BASE);
    assertThat(played.digest("pr").issues()).anyMatch(it -> it.id().equals(first.id()));
  }

  @Test
  void aJudgementWaitsForItsTurn() throws Exception {
    var turns = new AtomicInteger();
    Clock counting =
        new Clock() {
          @Override
          public long nanoTime() {
            return SYSTEM.nanoTime();
          }

          @Override
          public Instant now() {
            return SYSTEM.now();
          }

          @Override
          public void sleep(Duration time) throws InterruptedException {
            SYSTEM.sleep(time);
          }

          @Override
          public <T> T await(Duration limit, TimedWait<T> wait) throws InterruptedException {
            turns.incrementAndGet();
            return SYSTEM.await(limit, wait);
          }
        };
    DigestService digests = played.night("mon", 5).serviceOn(counting).digests();
    digests.digest("mon", "s", MAIN, 1);
    turns.set(0);
    digests.digest("mon", "s", MAIN, 1);
    assertThat(turns).as("though its count is kept").hasValue(1);
  }

  @Test
  void everyRejectionCounts() throws Exception {
    played.night("mon", 0);
    for (int at = 0; at < 20_001; at++) {
      var rejection = new Rejection("bad" + at, Rejections.problem("malformed", "no JSON"), "", 0);
      played.write(tx -> Rejections.put(tx, "mon", rejection));
    }
    assertThat(played.digest("mon").runs()).isEqualTo(20_021);
    assertThat(played.batches.summary("mon", "s", 1).rejected()).hasSize(20_001);
    assertThat(played.batches.verdicts().page("mon", "s", null, 100).rejected()).hasSize(20_001);
  }

  @Test
  void ofTwoShardsThatGateAtOnceTheOneThatHasSeenAllRunsStands() throws Exception {
    Call sentFirst = played.night("mon", 0).now();
    played.gate("mon", MAIN);
    played.add("mon", 1, "hn").gate(sentFirst, "mon", new Request(MAIN, false, false));
    assertThat(shown("mon")).isEqualTo(BatchState.FAILED);
  }

  @Test
  void aLateGateOfADeletedBatchIsNotRecordedForTheNextOfItsName() throws Exception {
    Call late = played.night("release", 10).night("mon", 10).now();
    played.delete("mon");
    played.night("mon", 10);

    assertThatThrownBy(() -> played.gate(late, "mon", new Request(SINCE, false, false)))
        .isInstanceOf(Unavailable.class);
    assertThat(played.digest("mon").gate().source()).isEqualTo(Source.PREVIEW);
  }

  @Test
  void whatExcusedAPullRequestUnderVersionThreeIsNotGuessed() throws Exception {
    played.night("mon", 10).gate("mon", MAIN);
    for (var batch : Map.of("failing", 10, "clean", 0).entrySet()) {
      played.night(batch.getKey(), batch.getValue());
      played.batches.declare(played.now(), batch.getKey(), BASE, null);
      Key row = Key.EMPTY.with("gate", idOf(batch.getKey()), "s", "write", " ");
      played.write(tx -> tx.write(row, CatalogCodec.write(Map.of("readOnly", false))));
    }
    assertThat(shown("clean")).isEqualTo(BatchState.PASSED);
    assertThat(shown("failing")).isEqualTo(BatchState.UNANSWERED);
    assertThat(played.gate("failing", BASE)).isZero();
    assertThat(shown("failing")).isEqualTo(BatchState.EXCUSED);
  }

  private BatchState shown(String batch) throws Exception {
    return played.digest(batch).gate().state();
  }

  private GateReport report(String batch) throws Exception {
    return played.batches.digests().report(batch, "s", Baseline.NONE, 1, "");
  }

  private long idOf(String batch) throws Exception {
    return played.catalog.read(new BatchHead.Find(batch, null)).head().row().id();
  }

  private PlayedCatalog remove(String batch, String run) {
    played.write(tx -> MemberTable.remove(tx, batch, run));
    return played;
  }

  private void reject(String batch) {
    var rejection = new Rejection("broken", Rejections.problem("malformed", "no JSON"), "", 0);
    played.write(tx -> Rejections.put(tx, batch, rejection));
  }

  /** Returns the version's exact name. */
  private String recheck(String batch, String suite) throws Exception {
    String version = played.store(suite, PlayedCatalog.SUITE.replace("p.y", "p.z"));
    long id = idOf(batch);
    played.write(
        tx -> {
          GateTable.noteRecheck(tx, id, version);
          BatchTable.leaveUnanswered(tx, batch, version);
        });
    return version;
  }
}
