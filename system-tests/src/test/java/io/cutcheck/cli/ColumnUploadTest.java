package io.cutcheck.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.cutcheck.trace.Limits;
import io.cutcheck.trace.RunSource;
import io.cutcheck.trace.Traces;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Column logs on three real nodes, and the JSON that {@code submit} turns into them. */
class ColumnUploadTest {
  private static final String SUITE = "[both]\nquery = 'possibly all(p.x == 400 for p in procs)'\n";

  @TempDir private static Path folder;
  private static TestCluster cluster;
  private static Api api;
  private static Path suite;

  @BeforeAll
  static void start() throws Exception {
    cluster = TestCluster.up(folder.resolve("cluster"), 3);
    api = cluster.api(0);
    api.put("/v1/suites/s", SUITE).is(201);
    suite = Files.writeString(folder.resolve("s.toml"), SUITE);
  }

  @AfterAll
  static void stop() {
    cluster.close();
  }

  /** It is spelled as a column log's events are, so that it comes back byte for byte. */
  private static Path run(String path, String lastLine) throws IOException {
    Path run = Files.createDirectories(folder.resolve(path));
    String events =
        IntStream.rangeClosed(1, 500)
            .mapToObj(event -> "{\"seq\":%d,\"set\":{\"x\":%d}}\n".formatted(event, event))
            .collect(Collectors.joining("", "{\"init\":{\"x\":0}}\n\n", ""));
    Files.writeString(run.resolve("a.jsonl"), events + "{\"end\":500}\n");
    Files.writeString(run.resolve("b.jsonl"), events + lastLine + "\n{\"end\":501}\n");
    return run;
  }

  private static Path run(String path) throws IOException {
    return run(path, "{\"seq\":501}");
  }

  private static byte[] tarOf(Path run) throws Exception {
    var tar = new ByteArrayOutputStream();
    Traces.writeTar(RunSource.of(run), tar);
    return tar.toByteArray();
  }

  private static Ran submit(Path runs, String batch) {
    return Ran.cutcheck(
        "submit",
        runs,
        "--server",
        cluster.servers(),
        "--suite",
        suite,
        "--batch",
        batch,
        "--wait",
        "--json");
  }

  private static JsonNode reportOf(Ran ran) throws IOException {
    return Sample.withoutStats(Api.JSON.readTree(ran.out().lines().findFirst().orElseThrow()));
  }

  private static JsonNode localReport(Path run) throws IOException {
    return reportOf(Ran.cutcheck("check", run, "--suite", suite, "--json"));
  }

  @Test
  void aSubmittedFolderIsStoredAsColumnsAndReportedAndGivenBackAsJson() throws Exception {
    Path run = run("alone");

    JsonNode report = reportOf(submit(run, "alone"));

    assertThat(report.path("verdicts")).isEqualTo(localReport(run).path("verdicts"));
    assertThat(report.toString()).contains("a.jsonl", "402");
    byte[] stored = api.get("/v1/runs/alone/logs?stored=true").is(200).bytes();
    assertThat(stored.length).isLessThan(tarOf(run).length / 5);
    assertThat(Traces.read(RunSource.ofTar("alone", stored)).events().count()).isEqualTo(1001);
    assertThat(cluster.api(1).get("/v1/runs/alone/logs").is(200).bytes()).isEqualTo(tarOf(run));
  }

  @Test
  void runsThatShareACallAreConvertedTooAndARejectionNamesTheUsersLine() throws Exception {
    Path broken = run("night/n-0", "{\"recv\":[\"m7\"]}");
    for (int seed = 1; seed < 40; seed++) {
      run("night/n-" + seed);
    }

    Ran ran = submit(folder.resolve("night/*"), "night");

    assertThat(reportOf(ran).path("rejected"))
        .isNotEmpty()
        .isEqualTo(localReport(broken).path("rejected"));
    assertThat(api.get("/v1/runs/n-9/logs?stored=true").is(200).bytes().length)
        .isLessThan(tarOf(broken).length / 5);
  }

  @Test
  void theSameLogsAreKnownInEitherEncodingAndOthersAreNot() throws Exception {
    Path first = run("json-first");
    Path second = run("columns-first");
    byte[] other = tarOf(run("other", "{\"label\":\"late\"}"));
    api.put("/v1/runs/json-first?batch=same", tarOf(first)).is(201);

    assertThat(reportOf(submit(first, "same")).path("run").asText()).isEqualTo("json-first");
    assertThat(reportOf(submit(second, "same")).path("run").asText()).isEqualTo("columns-first");

    api.put("/v1/runs/columns-first", tarOf(second)).is(200);
    api.put("/v1/runs/columns-first", other).is(409);
    assertThat(api.get("/v1/runs/json-first/logs?stored=true").bytes()).isEqualTo(tarOf(first));
  }

  @Test
  void aFolderAndItsTarCountOnceInABatch() throws Exception {
    Path run = run("forms/seed-1");
    Path tar = Files.write(folder.resolve("forms/seed-1.tar"), tarOf(run));

    submit(run, "forms");

    assertThat(reportOf(submit(tar, "forms")).path("run").asText()).isEqualTo("seed-1");
    assertThat(api.get("/v1/runs?batch=forms").json().path("runs")).hasSize(1);
  }

  @Test
  void theCheckerConfirmsAReportByTheStoredTar() throws Exception {
    submit(run("audited"), "audited");
    Path tar =
        Files.write(
            folder.resolve("audited.tar"), api.get("/v1/runs/audited/logs?stored=true").bytes());
    Path report =
        Files.write(
            folder.resolve("audited.json"),
            api.get("/v1/runs/audited/checks/s?proofs=true&wait=60").is(200).bytes());

    assertThat(Ran.cutcheck("verify", tar, report).exit()).isZero();
  }

  @Test
  void aUsersOwnColumnLogsComeBackAsTheyWere() throws Exception {
    Path columns = folder.resolve("own");
    Ran.cutcheck("convert", run("source"), "--to", "columns", "--out", columns);

    JsonNode report = reportOf(submit(columns, "own"));

    assertThat(report.path("verdicts")).isEqualTo(localReport(columns).path("verdicts"));
    assertThat(report.toString()).contains("a.cut");
    byte[] back = api.get("/v1/runs/own/logs").is(200).bytes();
    assertThat(Traces.digest(RunSource.ofTar("own", back), Limits.DEFAULT))
        .isEqualTo(Traces.digest(RunSource.of(columns), Limits.DEFAULT));
  }
}
