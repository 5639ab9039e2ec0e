package io.cutcheck.cluster.jobs;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.cluster.LoneStore;
import io.cutcheck.cluster.catalog.Catalog;
import io.cutcheck.cluster.catalog.CheckEntry;
import io.cutcheck.cluster.catalog.CheckId;
import io.cutcheck.cluster.catalog.CheckRecord;
import io.cutcheck.cluster.catalog.JobClaim;
import io.cutcheck.cluster.catalog.JobOrigin;
import io.cutcheck.cluster.common.Blob;
import io.cutcheck.query.Outcome;
import io.cutcheck.query.Question;
import io.cutcheck.query.Report;
import io.cutcheck.query.Verdict;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A verdict is written once, whoever finishes when. */
class VerdictPublisherTest {
  private static final CheckId ID = new CheckId("run", "suite");
  private static final Outcome RUNNING = new Outcome.Running("queued");
  private static final Outcome NEVER = new Outcome.NeverHeld("linear", "all");
  private static final Outcome OPEN = new Outcome.Incomplete("search", "some", 0);

  private LoneStore node;
  private Catalog catalog;
  private VerdictPublisher publisher;
  private Blob trace;

  @BeforeEach
  void recordAJob(@TempDir Path folder) throws IOException {
    node = LoneStore.start(folder);
    catalog = node.catalog();
    publisher = new VerdictPublisher(catalog, node.store(), new SimpleMeterRegistry());
    trace = node.keep("run", "logs");
    node.record(catalog.runs().read("run"), trace);
    var job = CheckRecord.pending(null, new JobClaim(node.self(), JobOrigin.UPLOAD, 4, null));
    assertThat(catalog.change(catalog.runs().read("run")).add(ID, job).commit()).isTrue();
  }

  @AfterEach
  void stop() {
    node.close();
  }

  @Test
  void partialResultsAddUpAndALateOneTakesNothingBack() throws Exception {
    publisher.publish(ID, trace, report(held(1), RUNNING));
    assertThat(check().record().claim().attempts()).isEqualTo(1);
    assertThat(catalog.queues().of(node.self())).hasSize(1);
    publisher.publish(ID, trace, report(RUNNING, NEVER));
    publisher.publish(ID, trace, report(held(1), RUNNING));
    assertThat(stored()).isEqualTo(report(held(1), NEVER));
    assertThat(catalog.queues().of(node.self())).isEmpty();
    assertThat(catalog.checks().alarms()).isEmpty();
  }

  @Test
  void aFailureThatIsPublishedAgainDoesNotEndALaterAsking() throws Exception {
    JobClaim fresh = check().record().claim();
    update(check().record().with(fresh.withAttempts(2, "once before")));
    Report failed = report(NEVER, new Outcome.Failed("twice"));
    publisher.publish(ID, trace, failed);
    assertThat(check().record().statuses()).isEqualTo("nf");
    assertThat(check().record().finished()).isTrue();

    update(check().record().withStatuses(StatusLetters.reopened("nf")).with(fresh));
    publisher.publish(ID, trace, failed);
    assertThat(stored()).isEqualTo(report(NEVER, RUNNING));
    assertThat(check().record().finished()).isFalse();

    publisher.publish(ID, trace, report(RUNNING, NEVER));
    assertThat(stored()).isEqualTo(report(NEVER, NEVER));
  }

  @Test
  void aSecondResultThatDiffersRaisesAnAlarmAndReplacesNothing() throws Exception {
    publisher.publish(ID, trace, report(held(1), NEVER));
    publisher.publish(ID, trace, report(held(2), NEVER));
    assertThat(stored()).isEqualTo(report(held(1), NEVER));
    assertThat(catalog.checks().alarms()).singleElement().asString().contains("run,suite");
  }

  @Test
  void aLostReportIsReplacedOnlyByOneWithItsStatuses() throws Exception {
    publisher.publish(ID, trace, report(held(1), NEVER));
    catalog.change(catalog.runs().read("run")).forgetFile(check(), node.self()).commit();
    publisher.publish(ID, trace, report(held(1), RUNNING));
    publisher.publish(ID, trace, report(NEVER, NEVER));
    assertThat(check().record().file()).isNull();
    assertThat(catalog.checks().alarms()).hasSize(1);
    publisher.publish(ID, trace, report(held(1), NEVER));
    assertThat(stored()).isEqualTo(report(held(1), NEVER));
  }

  @Test
  void anEarlierEnginesLostReportComesBackWithItsStatuses() throws Exception {
    update(check().record().withStatuses("inaxNr"));
    publisher.publish(ID, trace, report(held(1), OPEN, OPEN, NEVER, RUNNING, RUNNING));
    assertThat(check().record().file()).isNull();
    publisher.publish(ID, trace, report(held(1), OPEN, OPEN, NEVER, NEVER, RUNNING));
    publisher.publish(ID, trace, report(held(1), OPEN, OPEN, NEVER, NEVER, held(1)));
    assertThat(StatusLetters.of(stored(), "")).isEqualTo("inaxNh");
    assertThat(check().record().partlyConfirmed()).containsExactly(1, 2);
    assertThat(check().record().isFinal()).isTrue();

    Report first = stored();
    catalog.change(catalog.runs().read("run")).forgetFile(check(), node.self()).commit();
    publisher.publish(ID, trace, report(held(1), OPEN, OPEN, NEVER, NEVER, held(1)));
    assertThat(stored()).isEqualTo(first);
    assertThat(catalog.checks().alarms()).isEmpty();
  }

  @Test
  void aLostWitnessThatThisEngineCannotFindIsAFailureAndHoldsUpNothing() throws Exception {
    update(check().record().withStatuses("hr"));
    publisher.publish(ID, trace, report(OPEN, RUNNING));
    publisher.publish(ID, trace, report(OPEN, NEVER));
    assertThat(StatusLetters.of(stored(), "")).isEqualTo("fn");
    assertThat(check().record().statuses()).isEqualTo("hn");
    assertThat(check().record().isFinal()).isTrue();
    assertThat(catalog.checks().alarms()).isEmpty();
  }

  @Test
  void aContradictionOfAnEarlierEngineIsStillAnAlarm() throws Exception {
    update(check().record().withStatuses("n"));
    publisher.publish(ID, trace, report(held(1)));
    assertThat(check().record().file()).isNull();
    assertThat(catalog.checks().alarms()).hasSize(1);
  }

  @Test
  void thisEngineMustDecideAgainWhatItDecided() throws Exception {
    publisher.publish(ID, trace, report(NEVER));
    catalog.change(catalog.runs().read("run")).forgetFile(check(), node.self()).commit();
    publisher.publish(ID, trace, report(OPEN));
    assertThat(check().record().file()).isNull();
    assertThat(catalog.checks().alarms()).hasSize(1);
  }

  @Test
  void aLostPeakDoesNotComeBackWithAnotherValue() throws Exception {
    var cut = Outcome.Witness.of(List.of("n1"), new int[1]);
    publisher.publish(ID, trace, report(new Outcome.Measured("linear", 1, cut)));
    catalog.change(catalog.runs().read("run")).forgetFile(check(), node.self()).commit();
    publisher.publish(ID, trace, report(new Outcome.Measured("linear", 2, cut)));
    assertThat(check().record().file()).isNull();
    assertThat(catalog.checks().alarms()).hasSize(1);
  }

  @Test
  void aReportThatTwoEnginesWorkedOnNamesBoth() throws Exception {
    List<Verdict> half = report(held(1), RUNNING).verdicts();
    var old = new Report("run", "1.0", 1, 2, true, false, List.of(), half, Map.of());
    Blob file = node.store().save(catalog.runs().read("run"), old.toBytes());
    update(new CheckRecord(null, check().record().claim(), file, "hr", false));
    publisher.publish(ID, trace, report(held(2), NEVER));
    assertThat(stored().engine()).isEqualTo("1.0+" + Report.ENGINE);
    assertThat(stored().verdicts()).isEqualTo(report(held(1), NEVER).verdicts());
    assertThat(catalog.checks().alarms()).isEmpty();
  }

  @Test
  void aVerdictThatWasConfirmedOnlyInPartShowsInTheRecord() throws Exception {
    Report plain = report(NEVER, NEVER);
    Verdict whole =
        plain
            .verdicts()
            .get(0)
            .withDetail("certified", json -> json.writeString("confirmed in full"));
    Verdict part =
        plain
            .verdicts()
            .get(1)
            .withDetail("certified", json -> json.writeString("confirmed in part: out of steps"));
    publisher.publish(ID, trace, plain.withVerdicts(List.of(whole, part)));

    assertThat(check().record().partlyConfirmed()).containsExactly(1);
  }

  @Test
  void aResultForEarlierLogsOfThatNameIsDropped() throws Exception {
    publisher.publish(ID, node.keep("run", "earlier logs"), report(NEVER, NEVER));
    assertThat(check().record().finished()).isFalse();
  }

  private void update(CheckRecord record) throws IOException {
    assertThat(catalog.change(catalog.runs().read("run")).update(check(), record).commit())
        .isTrue();
  }

  private CheckEntry check() throws IOException {
    return catalog.checks().read(ID).orElseThrow();
  }

  private Report stored() throws IOException {
    return publisher.stored(catalog.runs().read("run"), check()).orElseThrow();
  }

  private static Outcome held(int state) {
    return new Outcome.Held("linear", Outcome.Witness.of(List.of("n1"), new int[] {state}));
  }

  private static Report report(Outcome... outcomes) {
    Question question = Question.adHoc("possibly true");
    var verdicts = Stream.of(outcomes).map(o -> Verdict.of(question, o, List.of())).toList();
    return new Report("run", Report.ENGINE, 1, 2, true, false, List.of(), verdicts, Map.of());
  }
}
