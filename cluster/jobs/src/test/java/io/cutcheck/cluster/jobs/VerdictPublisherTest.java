package io.cutcheck.cluster.jobs;

import static io.cutcheck.cluster.simulation.RowFixtures.claim;
import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.cluster.catalog.MemoryCatalog;
import io.cutcheck.cluster.catalog.check.Alarms;
import io.cutcheck.cluster.catalog.check.CheckId;
import io.cutcheck.cluster.catalog.check.CheckRow;
import io.cutcheck.cluster.catalog.check.Failure;
import io.cutcheck.cluster.catalog.check.Findings;
import io.cutcheck.cluster.catalog.check.JobClaim;
import io.cutcheck.cluster.catalog.check.JobOrigin;
import io.cutcheck.cluster.catalog.check.Results;
import io.cutcheck.cluster.catalog.file.StoredFile;
import io.cutcheck.cluster.catalog.job.JobInputs;
import io.cutcheck.cluster.catalog.job.Publish;
import io.cutcheck.cluster.catalog.lifecycle.DeleteRun;
import io.cutcheck.cluster.catalog.queue.CancelCheck;
import io.cutcheck.cluster.catalog.repair.LostFiles;
import io.cutcheck.cluster.catalog.suite.SuiteRow;
import io.cutcheck.cluster.catalog.suite.SuiteTable;
import io.cutcheck.cluster.catalog.suite.SuiteVersion;
import io.cutcheck.cluster.common.Sha256;
import io.cutcheck.cluster.gate.batch.ResultLetters;
import io.cutcheck.query.Outcome;
import io.cutcheck.query.Question;
import io.cutcheck.query.Report;
import io.cutcheck.query.Verdict;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A verdict is written once, whoever finishes when. */
class VerdictPublisherTest {
  private static final Outcome RUNNING = new Outcome.Running("queued");
  private static final Outcome NEVER = new Outcome.NeverHeld("linear", "all");
  private static final Outcome OPEN = new Outcome.Incomplete("search", "some", 0);

  private LoneNode node;
  private MemoryCatalog catalog;
  private VerdictPublisher publisher;
  private CheckId id;

  @BeforeEach
  void recordAJob(@TempDir Path folder) throws Exception {
    node = LoneNode.start(folder);
    catalog = node.catalog();
    var room = new ReportRoom(catalog, node.store(), () -> 1, node.tasks().clock());
    var writer = new ReportWriter(catalog, node.store(), room, node.tasks(), () -> false);
    publisher = new VerdictPublisher(catalog, node.store(), writer, new SimpleMeterRegistry());
    node.addRun("run", "logs");
    node.rows().addSuite("suite", "", 2);
    id = node.rows().assign("run", "suite", claim(JobOrigin.UPLOAD, 4, null));
  }

  @AfterEach
  void stop() {
    node.close();
  }

  @Test
  void partialResultsAddUpAndALateOneTakesNothingBack() throws Exception {
    publish(report(held(1), RUNNING));
    assertThat(check().claim().attempts()).isEqualTo(1);
    assertThat(node.rows().jobs()).hasSize(1);
    publish(report(RUNNING, NEVER));
    publish(report(held(1), RUNNING));
    assertThat(stored()).isEqualTo(report(held(1), NEVER));
    assertThat(node.rows().jobs()).isEmpty();
    assertThat(alarms()).isEmpty();
  }

  @Test
  void aFailureThatIsPublishedAgainDoesNotEndALaterAsking() throws Exception {
    JobClaim fresh = check().claim();
    update(check().with(fresh.withAttempts(2, "once before")));
    Report failed = report(NEVER, new Outcome.Failed("twice"));
    publish(failed);
    assertThat(check().statuses()).isEqualTo("nf");
    assertThat(check().hasJob()).isFalse();

    update(check().with(check().results().reopened()).with(fresh));
    publish(failed);
    assertThat(stored()).isEqualTo(report(NEVER, RUNNING));
    assertThat(check().hasJob()).isTrue();

    publish(report(RUNNING, NEVER));
    assertThat(stored()).isEqualTo(report(NEVER, NEVER));
  }

  @Test
  void aSecondResultThatDiffersRaisesAnAlarmAndReplacesNothing() throws Exception {
    publish(report(held(1), NEVER));
    publish(report(held(2), NEVER));
    assertThat(stored()).isEqualTo(report(held(1), NEVER));
    assertThat(alarms()).singleElement().asString().contains("run,suite");
  }

  @Test
  void aLostReportIsReplacedOnlyByOneWithItsStatuses() throws Exception {
    publish(report(held(1), NEVER));
    loseReport();
    publish(report(held(1), RUNNING));
    publish(report(NEVER, NEVER));
    assertThat(check().report()).isNull();
    assertThat(alarms()).hasSize(1);
    publish(report(held(1), NEVER));
    assertThat(stored()).isEqualTo(report(held(1), NEVER));
  }

  @Test
  void anEarlierEnginesLostReportComesBackWithItsStatuses() throws Exception {
    setStatuses("inaxNr");
    publish(report(held(1), OPEN, OPEN, NEVER, RUNNING, RUNNING));
    assertThat(check().report()).isNull();
    publish(report(held(1), OPEN, OPEN, NEVER, NEVER, RUNNING));
    publish(report(held(1), OPEN, OPEN, NEVER, NEVER, held(1)));
    assertThat(ResultLetters.of(stored(), "")).isEqualTo("inaxNh");
    assertThat(check().results().partlyConfirmed()).containsExactly(1, 2);
    assertThat(check().isFinal()).isTrue();

    Report first = stored();
    loseReport();
    publish(report(held(1), OPEN, OPEN, NEVER, NEVER, held(1)));
    assertThat(stored()).isEqualTo(first);
    assertThat(alarms()).isEmpty();
  }

  @Test
  void aLostReportWaitsWhileItsWitnessesAreLookedFor() throws Exception {
    setStatuses("hn");
    publish(report(RUNNING, NEVER));
    assertThat(check().report()).isNull();
    assertThat(check().statuses()).isEqualTo("hn");
    assertThat(check().hasJob()).isTrue();

    publish(report(held(1), NEVER));
    assertThat(stored()).isEqualTo(report(held(1), NEVER));
    assertThat(check().statuses()).isEqualTo("hn");
    assertThat(check().isFinal()).isTrue();
    assertThat(alarms()).isEmpty();
  }

  @Test
  void aWitnessThatIsNotFoundAgainHoldsUpNoOtherQuestion() throws Exception {
    setStatuses("Hnr");
    publish(report(OPEN, NEVER, RUNNING));
    assertThat(check().hasJob()).isTrue();
    publish(report(RUNNING, RUNNING, held(1)));

    assertThat(check().statuses()).isEqualTo("Hnh");
    assertThat(check().isFinal()).isTrue();
    assertThat(check().results().partlyConfirmed()).containsExactly(0);
    assertThat(ResultLetters.of(stored(), "")).isEqualTo("Fnh");
    assertThat(stored().verdicts().getFirst().outcome().toString()).contains("it was held");

    loseReport();
    publish(report(held(2), NEVER, held(1)));
    assertThat(ResultLetters.of(stored(), "")).isEqualTo("Hnh");
    assertThat(alarms()).isEmpty();
  }

  @Test
  void aContradictionOfAnEarlierEngineIsStillAnAlarm() throws Exception {
    setStatuses("n");
    publish(report(held(1)));
    assertThat(check().report()).isNull();
    assertThat(alarms()).hasSize(1);
  }

  @Test
  void thisEngineMustDecideAgainWhatItDecided() throws Exception {
    setStatuses("r");
    publish(report(NEVER));
    loseReport();
    publish(report(OPEN));
    assertThat(check().report()).isNull();
    assertThat(alarms()).hasSize(1);
  }

  @Test
  void aLostPeakDoesNotComeBackWithAnotherValue() throws Exception {
    setStatuses("r");
    var cut = Outcome.Witness.of(List.of("n1"), new int[1]);
    publish(report(new Outcome.Measured("linear", 1, cut)));
    loseReport();
    publish(report(new Outcome.Measured("linear", 2, cut)));
    assertThat(check().report()).isNull();
    assertThat(alarms()).hasSize(1);
  }

  @Test
  void aReportThatTwoEnginesWorkedOnNamesBoth() throws Exception {
    List<Verdict> half = report(held(1), RUNNING).verdicts();
    var old = new Report("run", "1.0", 1, 2, true, false, List.of(), half, Map.of());
    StoredFile file = node.store().save("run", node.rows().run("run").logs(), old.toBytes());
    Findings found = Findings.none(2).with(Results.running(2).withStatuses("hr"));
    catalog.execute(
        new Publish(file, List.of(new Publish.Item(id, null, file.whole(), found, List.of()))));
    publish(report(held(2), NEVER));
    assertThat(stored().engine()).isEqualTo("1.0+" + Report.ENGINE);
    assertThat(stored().verdicts()).isEqualTo(report(held(1), NEVER).verdicts());
    assertThat(alarms()).isEmpty();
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
    publish(plain.withVerdicts(List.of(whole, part)));

    assertThat(check().results().partlyConfirmed()).containsExactly(1);
  }

  @Test
  void aResultForEarlierLogsOfThatNameIsDropped() throws Exception {
    CheckId earlier = id;
    JobInputs inputs = job().inputs();
    catalog.execute(new DeleteRun(node.rows().now(), "run"));
    node.addRun("run", "later logs");
    id = node.rows().assign("run", "suite", JobClaim.of(JobOrigin.UPLOAD));

    publisher.publish(earlier, inputs, report(NEVER, NEVER));

    assertThat(check().statuses()).isEqualTo("rr");
    assertThat(check().hasJob()).isTrue();
  }

  /** As after a restore, which gives the same ids and names out again. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aResultCountsOnlyForItsOwnLogsAndQuestions(boolean otherLogs) throws Exception {
    JobInputs own = job().inputs();
    JobRecord former =
        job()
            .with(
                otherLogs
                    ? new JobInputs(Sha256.of(new byte[1]), own.questions())
                    : new JobInputs(own.tar(), SuiteRow.hashOf("another text")));

    publisher.deliver(former, report(NEVER, NEVER), null);
    assertThat(check().statuses()).isEqualTo("rr");

    publisher.deliver(job(), report(held(1), NEVER), null);
    publisher.deliver(former, report(NEVER, NEVER), null);
    assertThat(check().statuses()).isEqualTo("hn");
    assertThat(alarms()).isEmpty();
  }

  @Test
  void aSuiteThatWasStoredWithoutItsHashGetsItWithTheFirstResult() throws Exception {
    SuiteRow row = catalog.inspect(rows -> SuiteTable.resolve(rows, "suite")).orElseThrow();
    JobInputs inputs = job().inputs();
    catalog.commit(
        tx -> {
          SuiteTable.VERSIONS.put(
              tx,
              new SuiteRow(row.version(), row.id(), 2, null),
              "suite",
              SuiteVersion.parse(row.version()).orElseThrow().label());
          return null;
        });
    assertThat(job().inputs()).isEqualTo(inputs);

    publish(report(NEVER, NEVER));

    assertThat(check().statuses()).isEqualTo("nn");
    assertThat(catalog.<Optional<SuiteRow>>inspect(rows -> SuiteTable.resolve(rows, "suite")))
        .contains(row);
  }

  @Test
  void aResultThatComesAfterACancellationIsDropped() throws Exception {
    publish(report(held(1), RUNNING));
    catalog.execute(new CancelCheck(node.rows().now(), "run", "suite"));

    publish(report(held(1), NEVER));

    assertThat(check().statuses()).isEqualTo("hc");
  }

  @Test
  void whatTheRowKeepsOfAVerdictOutlivesItsReport() throws Exception {
    publish(report(held(7), NEVER));
    Findings first = check().findings();
    assertThat(first.witnesses()).containsOnlyKeys(0);
    assertThat(first.failures()).extracting(Failure::question).containsExactly(0);
    loseReport();
    update(
        check()
            .with(null, new Findings(first.results(), first.failures(), "1.0", first.witnesses())));

    publish(report(held(8), NEVER));

    assertThat(check().isFinal()).isTrue();
    assertThat(check().findings().failures()).isEqualTo(first.failures());
    assertThat(check().findings().witnesses()).isEqualTo(first.witnesses());
  }

  private void publish(Report result) throws Exception {
    publisher.publish(id, job().inputs(), result);
  }

  private JobRecord job() throws IOException {
    return JobRecord.recent(catalog, id).orElseThrow();
  }

  private void setStatuses(String letters) {
    update(check().with(check().results().withStatuses(letters)));
  }

  private void update(CheckRow row) {
    node.rows().update(id, _ -> row);
  }

  private void loseReport() {
    catalog.commit(
        tx -> {
          LostFiles.lose(tx, check().report().file());
          return null;
        });
  }

  private List<String> alarms() {
    return catalog.inspect(Alarms::all);
  }

  private CheckRow check() {
    return node.rows().check(id);
  }

  private Report stored() throws IOException {
    return publisher.stored(check()).orElseThrow();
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
