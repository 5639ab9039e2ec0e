package io.cutcheck.cli;

import static io.cutcheck.cli.Ran.cutcheck;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.cutcheck.testkit.Eventually;
import io.cutcheck.testkit.Machine;
import io.cutcheck.trace.RunSource;
import io.cutcheck.trace.Traces;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Many runs in one call, on three real nodes. Each test has names of its own. */
class ManyRunsTest {
  private static final String SUITE = "[x]\nquery = 'possibly any(p.x for p in procs)'\n";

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

  @Test
  void aRunThatAnotherNodeTakesIsNotRejectedAsTooLarge() throws Exception {
    Path night = folder.resolve("unequal");
    Files.writeString(
        run(night, "large", false).resolve("n2.jsonl"),
        "{\"init\":{\"x\":false}}\n{\"end\":0}" + "\n".repeat(300_000));
    var body = BodyPublishers.ofByteArray(tar(night));
    try (var unequal = TestCluster.up(folder.resolve("unequal-cluster"), 3)) {
      unequal.node(0).kill();
      try (Machine small = unequal.node(0).withFlags("--max-log-bytes", "200000")) {
        small.start();
        unequal.awaitReady(0);

        JsonNode refused = unequal.api(0).send("POST", "/v1/batches/b/runs", body).is(200).json();
        assertThat(statuses(refused.path("runs"))).containsExactly(503);
        assertThat(refused.toString()).contains("send the run there");
        JsonNode taken = unequal.api(1).send("POST", "/v1/batches/b/runs", body).is(200).json();
        assertThat(statuses(taken.path("runs"))).containsExactly(201);

        assertThat(answerToCallOf(20L << 20, unequal.api(0).node())).contains(" 503 ");
        assertThat(answerToCallOf(1L << 50, unequal.api(0).node())).contains(" 413 ");
      }
    }
  }

  @Test
  void eachRunGetsWhatItsOwnPutWould() throws Exception {
    Path night = folder.resolve("each");
    api.put("/v1/runs/c-same", tarOfRun(run(night, "c-same", false))).is(201);
    api.put("/v1/runs/d-taken", tarOfRun(run(night, "d-taken", true))).is(201);
    run(night, "d-taken", false);
    Path passes = run(night, "a-passes", false);
    run(night, "b-fails", true);
    Files.writeString(run(night, "e-broken", false).resolve("n1.jsonl"), "{");
    Files.createDirectories(night.resolve("f-empty"));
    run(night, "g illegal", false);
    Files.write(night.resolve("h.tar"), tarOfRun(passes));
    Files.writeString(
        run(night, "i-large", true).resolve("n2.jsonl"),
        "{\"init\":{\"x\":false}}\n{\"end\":0}" + "\n".repeat(2 << 20));

    JsonNode answers = post("each", "s", night).is(200).json().path("runs");

    assertThat(statuses(answers)).containsExactly(201, 201, 200, 409, 422, 422, 400, 422, 201);
    assertThat(answers.at("/4/rejected/0/code").asText()).isEqualTo("malformed");
    assertThat(answers.at("/5/rejected/0/code").asText()).isEqualTo("empty_run");
    assertThat(answers.at("/3/problem/detail").asText()).contains("other logs");
    assertThat(api.get("/v1/batches/each").json().path("rejected")).hasSize(5);
    for (int node = 0; node < 3; node++) {
      assertThat(status(node, "a-passes")).isEqualTo("never_held");
      assertThat(status(node, "b-fails")).isEqualTo("held");
      assertThat(status(node, "i-large")).isEqualTo("held");
      assertThat(cluster.api(node).get("/v1/runs/a-passes/logs").is(200).response().body())
          .isEqualTo(tarOfRun(passes));
    }
    assertThat(statuses(post("each", "s", night).json().path("runs")))
        .containsExactly(200, 200, 200, 409, 422, 422, 400, 422, 200);
    api.put("/v1/runs/a-passes", tarOfRun(passes)).is(200);
  }

  @Test
  void aBatchHearsOfACallThatStoredNothing() throws Exception {
    Path night = run(folder.resolve("nothing"), "unstored", false).getParent();
    assertThat(statuses(post("no-suite", "missing", night).is(200).json().path("runs")))
        .containsExactly(404);
    byte[] cutOff = Arrays.copyOf(tar(night), 1536);
    api.send("POST", "/v1/batches/cut-off/runs?suite=s", BodyPublishers.ofByteArray(cutOff))
        .is(422);

    api.get("/v1/runs/unstored").is(404);
    for (String batch : List.of("no-suite", "cut-off")) {
      assertThat(api.get("/v1/batches/" + batch).json().path("rejected")).hasSize(1);
    }
  }

  @Test
  void submitPacksAFolderOfRunsAndADeletionFreesAllButThePinned() throws Exception {
    Path night = folder.resolve("farm");
    for (int seed = 100; seed < 300; seed++) {
      run(night, "farm-" + seed, seed % 50 == 0);
    }

    Ran ran = submit(night.resolve("*"), "farm");

    assertThat(ran.exit()).as(ran.err()).isOne();
    List<String> lines = ran.out().lines().toList();
    assertThat(lines).hasSize(200);
    for (int seed = 100; seed < 300; seed++) {
      JsonNode report = Api.JSON.readTree(lines.get(seed - 100));
      assertThat(report.path("run").asText()).isEqualTo("farm-" + seed);
      assertThat(report.at("/verdicts/0/status").asText())
          .isEqualTo(seed % 50 == 0 ? "held" : "never_held");
    }
    assertThat(filesWith(night.resolve("farm-").toString())).isBetween(2L, 3L * 20);

    api.put("/v1/runs/farm-150/pin", "").is(204);
    api.send("DELETE", "/v1/batches/farm", BodyPublishers.noBody()).is(200);
    Eventually.holds("its neighbour's logs and report are gone", () -> filesWith("farm-151") == 0);
    assertThat(status(1, "farm-150")).isEqualTo("held");
    assertThat(api.get("/v1/runs/farm-150/logs").is(200).response().body())
        .isEqualTo(tarOfRun(night.resolve("farm-150")));
  }

  @Test
  void singleUploadsThatCrowdIntoABatchShareFiles() throws Exception {
    var uploads = new ArrayList<Callable<Object>>();
    Path night = folder.resolve("crowd");
    for (int seed = 0; seed < 64; seed++) {
      String name = "crowd-" + seed;
      String expected = seed % 9 == 0 ? "held" : "never_held";
      byte[] tar = tarOfRun(run(night, name, seed % 9 == 0));
      uploads.add(
          () -> {
            api.put("/v1/runs/" + name + "?suite=s&batch=crowd", tar).is(201);
            assertThat(status(1, name)).isEqualTo(expected);
            return assertThat(cluster.api(2).get("/v1/runs/" + name + "/logs").response().body())
                .isEqualTo(tar);
          });
    }
    try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
      for (Future<Object> upload : threads.invokeAll(uploads)) {
        upload.get();
      }
    }

    assertThat(filesWith(night.toString())).isBetween(2L, 2L * 63);
    for (int seed = 0; seed < 64; seed++) {
      assertThat(filesWith(night.resolve("crowd-" + seed) + "\"")).isGreaterThanOrEqualTo(2);
    }
  }

  @Test
  void namesThatRecurFromNightToNightAreQualifiedOnce() throws Exception {
    for (String night : List.of("mon", "tue", "tue")) {
      run(folder.resolve(night), "seed-1", false);
      run(folder.resolve(night), "seed-2", "tue".equals(night));
      assertThat(submit(folder.resolve(night + "/*"), night).exit())
          .isEqualTo("tue".equals(night) ? 1 : 0);
    }
    assertThat(api.get("/v1/batches/tue").json().path("runs"))
        .map(JsonNode::asText)
        .containsExactly("seed-1@tue", "seed-2@tue");
  }

  @Test
  void theHostsOfOneRunAreNotTakenForRuns() throws Exception {
    Path run = folder.resolve("hosts");
    run(run, "host-a", false);
    Path other = run(run, "host-b", false);
    Files.move(other.resolve("n1.jsonl"), other.resolve("n2.jsonl"));

    Ran ran = submit(run, "hosts");

    assertThat(ran.exit()).isEqualTo(2);
    assertThat(ran.out()).contains("malformed");
  }

  @Test
  void hostsWhoseLogsHaveOneNameAreRefusedUnlessCalledRuns() throws Exception {
    Path run = folder.resolve("alike");
    run(run, "east", false);
    run(run, "west", false);

    Ran ran = submit(run, "alike");

    assertThat(ran.exit()).isEqualTo(2);
    assertThat(ran.err()).contains("hosts of one run", run + "/*");
    api.get("/v1/runs/east").is(404);
    assertThat(submit(run.resolve("*"), "alike").out().lines()).hasSize(2);
  }

  @Test
  void aFailingRunPackedInsideAnotherIsNotSkippedInSilence() throws Exception {
    Path night = folder.resolve("nested");
    Path run = run(night, "nested-run-1", false);
    Files.write(run.resolve("retry.tar"), tarOfRun(run(folder, "retry", true)));

    Ran all = submit(night.resolve("*"), "nested");
    Ran named = submit(run, "nested");

    assertThat(all.exit()).isEqualTo(2);
    assertThat(all.out()).contains("retry.tar", "would be left out");
    assertThat(named.exit()).isEqualTo(2);
    assertThat(named.out()).contains("retry.tar", "would be left out");
  }

  @Test
  void aBatchHearsOfARunThatIsMissing() throws Exception {
    assertThat(submit(folder.resolve("never-made"), "missed").exit()).isEqualTo(2);

    assertThat(api.get("/v1/batches/missed").is(200).json().path("rejected")).hasSize(1);
  }

  @Test
  void aRejectedRunIsNotMendedByItsNamesakeInTheSameCommand() throws Exception {
    Path cutOff = run(folder.resolve("raft"), "twin-1", true);
    Files.writeString(cutOff.resolve("n1.jsonl"), "{\"end\":1}\n");
    Path sound = run(folder.resolve("paxos"), "twin-1", false);
    var team = new Team("twins", folder, List.of("--server", cluster.servers()));

    Ran ran =
        team.command(
            "submit", cutOff, sound, "--suite", suite, "--batch=twins", "--wait", "--parallel=1");

    assertThat(ran.exit()).isEqualTo(2);
    assertThat(team.command("digest", "twins", "--fail-on-new").exit()).isEqualTo(2);
  }

  @Test
  void withoutWaitTheFilesOfResultsSayThatTheyHaveNone() throws Exception {
    var team = new Team("unawaited", folder, List.of("--server", cluster.servers()));
    Path junit = folder.resolve("unawaited.xml");
    Path html = folder.resolve("unawaited.html");
    Path run = team.runs("x").getFirst();

    Ran ran =
        team.command("submit", run, "--suite", team.suite(), "--junit", junit, "--html", html);

    assertThat(ran.exit()).isZero();
    assertThat(junit).content().contains("<skipped", "no verdict on 1 run");
    assertThat(html).content().contains("submitted without --wait");
  }

  @Test
  void theDigestKnowsWhatAStrictGateSays() throws Exception {
    var team = new Team("strict", folder, List.of("--server", cluster.servers()));
    Path run = team.runs(".").getFirst();
    Files.writeString(run.resolve("b.jsonl.tmp"), "");

    assertThat(team.night("mon", "", run, "--strict").exit()).isEqualTo(2);

    Ran lax = team.command("digest", "strict-mon", "--fail-on-new");
    assertThat(lax.exit()).isZero();
    assertThat(lax.out()).contains("with --strict it exits with 2");
    Ran strict = team.command("digest", "strict-mon", "--fail-on-new", "--strict");
    assertThat(strict.exit()).isEqualTo(2);
    assertThat(strict.err()).contains("without a warning");
  }

  @Test
  void aRejectionThatOnlyBatchesHaveIsNoFailureOfTheTool() throws Exception {
    var team = new Team("both", folder, List.of("--server", cluster.servers()));
    Path run = team.runs(".").getFirst();
    team.submit("mon", "", run);
    team.submit("mon", "", Files.move(run, run.resolveSibling(run.getFileName() + "@both-mon")));

    Ran whole = team.submit("mon", "");

    assertThat(whole.exit()).isEqualTo(2);
    assertThat(whole.err()).contains("the batch has this run as");
    assertThat(team.command("digest", "both-mon", "--fail-on-new").exit()).isEqualTo(2);
  }

  @Test
  void aRunCountsOnceInHoweverManyFormsItIsSaved() throws Exception {
    Path night = folder.resolve("forms");
    Files.write(night.resolve("run-1.tar"), tarOfRun(run(night, "run-1", false)));
    Files.createSymbolicLink(night.resolve("latest"), run(night, "run-2", false));

    Ran ran = submit(night.resolve("*"), "forms");

    assertThat(ran.err()).contains("has 2 runs", "run-1.tar is left out");
    assertThat(api.get("/v1/batches/forms").json().path("runs"))
        .map(JsonNode::asText)
        .containsExactly("run-1", "run-2");
  }

  private static Ran submit(Path runs, String batch) {
    return cutcheck(
        "submit",
        runs,
        "--suite",
        suite,
        "--batch",
        batch,
        "--wait",
        "--json",
        "--parallel",
        4,
        "--server",
        cluster.servers());
  }

  /** The status line of the answer to a call of which only the first byte is sent. */
  private static String answerToCallOf(long bytes, URI node) throws IOException {
    String call =
        "POST /v1/batches/long/runs HTTP/1.1\r\nHost: localhost\r\nContent-Length: %d\r\n\r\nx"
            .formatted(bytes);
    try (var socket = new Socket(node.getHost(), node.getPort())) {
      socket.setSoTimeout(60_000);
      socket.getOutputStream().write(call.getBytes(ISO_8859_1));
      return new String(socket.getInputStream().readNBytes("HTTP/1.1 200 ".length()), ISO_8859_1);
    }
  }

  /** Its logs have its path, so that they can be found on the disks. */
  private static Path run(Path night, String name, boolean fails) throws IOException {
    Path run = Files.createDirectories(night.resolve(name));
    Files.writeString(
        run.resolve("n1.jsonl"),
"""
{"init":{"x":false,"path":"%s"}}
{"set":{"x":%b}}
{"end":1}
"""
            .formatted(run, fails));
    return run;
  }

  private static byte[] tarOfRun(Path run) throws Exception {
    var tar = new ByteArrayOutputStream();
    Traces.writeTar(RunSource.of(run), tar);
    return tar.toByteArray();
  }

  /** As a user would make it. */
  private static byte[] tar(Path night) throws IOException {
    var command = new ArrayList<>(List.of("tar", "cf", "-", "-C", night.toString()));
    try (Stream<Path> runs = Files.list(night)) {
      runs.sorted().forEach(run -> command.add("./" + run.getFileName()));
    }
    return new ProcessBuilder(command).start().getInputStream().readAllBytes();
  }

  private static Api.Answer post(String batch, String suite, Path night) throws Exception {
    return api.send(
        "POST",
        "/v1/batches/" + batch + "/runs?suite=" + suite,
        BodyPublishers.ofByteArray(tar(night)));
  }

  private static List<Integer> statuses(JsonNode answers) {
    return answers.valueStream().map(run -> run.path("status").asInt()).toList();
  }

  private static String status(int node, String run) throws Exception {
    return cluster
        .api(node)
        .get("/v1/runs/" + run + "/checks/s?wait=60")
        .is(200)
        .json()
        .at("/verdicts/0/status")
        .asText();
  }

  /** On all the nodes' disks together. */
  private static long filesWith(String text) throws IOException {
    long count = 0;
    for (int node = 0; node < 3; node++) {
      count += filesWith(text, cluster.node(node).data().resolve("store"));
    }
    return count;
  }

  /** Without the disk's probe, which comes and goes. */
  private static long filesWith(String text, Path place) throws IOException {
    if (!Files.isDirectory(place)) {
      return Files.readString(place, ISO_8859_1).contains(text) ? 1 : 0;
    }
    long count = 0;
    try (Stream<Path> children = Files.list(place)) {
      for (Path child : children.filter(it -> !it.endsWith(".cutcheck-probe")).toList()) {
        count += filesWith(text, child);
      }
    }
    return count;
  }
}
