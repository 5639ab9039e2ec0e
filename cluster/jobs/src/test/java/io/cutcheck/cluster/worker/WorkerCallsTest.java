package io.cutcheck.cluster.worker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchIOException;

import com.sun.net.httpserver.HttpServer;
import io.cutcheck.cluster.catalog.MemoryCatalog;
import io.cutcheck.cluster.catalog.check.JobClaim;
import io.cutcheck.cluster.catalog.check.JobOrigin;
import io.cutcheck.cluster.catalog.file.FileSlice;
import io.cutcheck.cluster.catalog.job.JobInputs;
import io.cutcheck.cluster.catalog.run.RunRow;
import io.cutcheck.cluster.common.BackgroundTasks;
import io.cutcheck.cluster.common.Bucket;
import io.cutcheck.cluster.common.Sha256;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.cluster.jobs.JobRecord;
import io.cutcheck.cluster.jobs.JobResults;
import io.cutcheck.cluster.simulation.MemoryBucket;
import io.cutcheck.cluster.simulation.RowFixtures;
import io.cutcheck.cluster.store.scratch.ScratchFolder;
import io.cutcheck.query.Report;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A worker's calls, to a server that stands where a gateway would. */
class WorkerCallsTest {
  private static final NodeLink.Request CALL =
      new NodeLink.Request(WorkApi.CALL, null, null, Duration.ofSeconds(60));

  @TempDir private Path folder;
  private final BackgroundTasks tasks = new BackgroundTasks();
  private HttpServer gateway;
  private URI url;
  private WorkerSettings settings;
  private NodeLink link;
  private volatile int status = 200;
  private volatile byte[] answer = new byte[1];
  private volatile String authorization;

  @BeforeEach
  void start() throws IOException {
    gateway = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    gateway.createContext(
        "/",
        call -> {
          try (call) {
            authorization = call.getRequestHeaders().getFirst("Authorization");
            call.getRequestBody().readAllBytes();
            call.sendResponseHeaders(status, answer.length);
            call.getResponseBody().write(answer);
          }
        });
    gateway.start();
    url = URI.create("http://localhost:" + gateway.getAddress().getPort());
    settings =
        new WorkerSettings(
            "w", List.of(url), "secret", null, folder, Optional.empty(), 1, 1, null, null);
    link = new NodeLink(settings, tasks);
  }

  @AfterEach
  void stop() {
    gateway.stop(0);
    tasks.close();
  }

  @Test
  void itsTokenGoesToTheServerThatItWasGiven() throws IOException {
    link.call(url, CALL, InputStream::readAllBytes);
    assertThat(authorization).isEqualTo("Bearer secret");
  }

  @ParameterizedTest
  @CsvSource({
    "429, false, false",
    "429, true, false",
    "408, false, false",
    "404, false, false",
    "302, false, false",
    "401, false, true",
    "409, true, true",
    "404, true, true"
  })
  void onlyARefusalOfItsTokenOrByANodeIsFinal(int code, boolean isOfANode, boolean isFinal) {
    status = code;
    answer = (isOfANode ? "{\"detail\":\"no\"}" : "<html>").getBytes(StandardCharsets.UTF_8);
    IOException failure = catchIOException(() -> link.call(url, CALL, InputStream::readAllBytes));
    assertThat(failure).isNotNull().matches(it -> it instanceof NodeLink.Refused == isFinal);
  }

  @Test
  void aLargeReportArrivesWhole() throws IOException {
    var report = new byte[20 << 20];
    report[report.length - 1] = 7;
    var inputs = new JobInputs(Sha256.of(new byte[1]), "questions");
    WorkApi.Result arrived =
        WorkApi.Result.parse(new WorkApi.Result(inputs, report, null).toBytes());
    assertThat(arrived.inputs()).isEqualTo(inputs);
    assertThat(Sha256.of(arrived.report())).isEqualTo(Sha256.of(report));
  }

  @Test
  void aResultThatIsRefusedIsNotOfferedAgain() throws IOException {
    status = 413;
    var passes = new Passes(tasks.clock());
    JobRecord job = grant(passes);
    var report =
        new Report("run", Report.ENGINE, 1, 2, true, false, List.of(), List.of(), Map.of());
    assertThatThrownBy(() -> new RemoteResults(link, passes).deliver(job, report, null))
        .isInstanceOf(JobResults.Undeliverable.class);
  }

  @Test
  void logsAreLetGoOnceTheyAreReadAndFetchedAgainIfNeedBe() throws IOException {
    answer = new byte[2 << 20];
    var passes = new Passes(tasks.clock());
    FileSlice slice = grant(passes).run().logs();
    var logs = new FetchedLogs(link, passes, settings, new ScratchFolder(folder, 0), tasks);
    for (int attempt = 0; attempt < 2; attempt++) {
      assertThat(logs.<Long>read(slice, Files::size)).isEqualTo(answer.length);
      assertThat(folder).isEmptyDirectory();
    }
  }

  @Test
  void aBucketThatHasFailedIsNotWaitedForAgainAtOnce() throws IOException {
    var asked = new AtomicInteger();
    Bucket silent =
        new MemoryBucket(true)
            .through(
                (_, _, _) -> {
                  asked.incrementAndGet();
                  throw new Unavailable("timed out");
                });
    var withBucket =
        new WorkerSettings(
            "w", List.of(url), null, null, folder, Optional.of(silent), 1, 1, null, null);
    var passes = new Passes(tasks.clock());
    FileSlice slice = grant(passes).run().logs();
    var logs = new FetchedLogs(link, passes, withBucket, new ScratchFolder(folder, 0), tasks);
    for (int job = 0; job < 3; job++) {
      assertThat(logs.bytes(slice)).isEqualTo(answer);
    }
    assertThat(asked).hasValue(1);
  }

  /** A job whose logs are what the server answers. */
  private JobRecord grant(Passes passes) throws IOException {
    var rows = new RowFixtures(new MemoryCatalog());
    rows.addSuite("suite", "", 2);
    RunRow run = rows.addRun("run", List.of());
    JobRecord stored =
        JobRecord.recent(rows.catalog(), rows.assign("run", "suite", JobClaim.of(JobOrigin.UPLOAD)))
            .orElseThrow();
    var slice = new FileSlice(run.logs().file(), 0, Sha256.of(answer));
    var job =
        new JobRecord(
            run.withLogs(slice, run.facts()),
            stored.logs(),
            stored.check(),
            stored.suiteId(),
            stored.inputs());
    passes.add(job, new WorkApi.Pass("pass", List.of()));
    return job;
  }
}
