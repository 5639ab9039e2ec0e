package io.cutcheck.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.cutcheck.trace.RunSource;
import io.cutcheck.trace.Traces;
import io.cutcheck.trace.discovery.TarOfRuns;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Uploads with {@code Prefer: respond-async}, and rejections that come after their 202. */
class EarlyAnswersTest {
  private static final String SUITE =
      "[two]\nquery = 'possibly sum(p.x for p in procs) == 2'\nexpect = 'never_held'\n";
  private static final String VALID = "{\"set\":{\"x\":1}}\n{\"end\":1}\n";
  private static final String UNMATCHED = "{\"recv\":[\"m\"],\"set\":{\"x\":1}}\n{\"end\":1}\n";

  @TempDir private static Path folder;
  private static TestCluster cluster;
  private static Api api;
  private static Path suite;

  @BeforeAll
  static void start() throws Exception {
    cluster = TestCluster.up(folder.resolve("cluster"), 3);
    api = cluster.api(0);
    suite = Files.writeString(folder.resolve("s.toml"), SUITE);
    api.persist("PUT", "/v1/suites/s", SUITE.getBytes(UTF_8)).is(201);
  }

  @AfterAll
  static void stop() {
    cluster.close();
  }

  @Test
  void aValidRunGetsItsFactsTagsAndLocalVerdicts() throws Exception {
    byte[] tar =
        tar(
            Map.of(
                "a.jsonl",
                VALID,
                "manifest.json",
                "{\"processes\":{\"a\":1},\"tags\":{\"seed\":\"7\"}}"));
    Api.Answer stored = early("PUT", "/v1/runs/good?suite=s&batch=fine", tar).is(202);
    assertThat(stored.header("Preference-Applied")).isEqualTo("respond-async");
    JsonNode report =
        cluster.api(1).get(stored.json().get("report").asText() + "?wait=60").is(200).json();
    assertThat(report.at("/verdicts/0/status").asText()).isEqualTo("never_held");
    JsonNode run = api.get("/v1/runs/good").is(200).json();
    assertThat(run.get("validated").asBoolean()).isTrue();
    assertThat(run.get("events").asInt()).isOne();
    assertThat(run.at("/tags/seed").asText()).isEqualTo("7");
    early("PUT", "/v1/runs/good?suite=s&batch=fine", tar).is(200);
    assertThat(gate("fine")).isZero();
  }

  @ParameterizedTest
  @ValueSource(strings = {"suite=s&", ""})
  void aLateRejectionIsThatOfAPlainUploadAndFailsItsBatchUntilItIsMended(String asks)
      throws Exception {
    String name = "late" + asks.length();
    String path = "/v1/runs/" + name + "?" + asks + "batch=" + name;
    api.put("/v1/runs/" + name + "-other?suite=s&batch=" + name, tar(VALID)).is(201);
    JsonNode problems = api.put("/v1/runs/plain", tar(UNMATCHED)).is(422).json().get("rejected");
    api.get("/v1/runs/plain/checks/s").is(404);

    String hash = early("PUT", path, tar(UNMATCHED)).is(202).json().get("sha256").asText();
    assertThat(gate(name)).isNotZero();
    String validation = "/v1/runs/" + name + "/validation?wait=60&sha256=" + hash;
    assertThat(cluster.api(1).get(validation).is(422).json().get("rejected")).isEqualTo(problems);
    assertThat(cluster.api(2).get("/v1/runs/" + name + "/checks/s").is(422).json().get("rejected"))
        .isEqualTo(problems);
    api.get("/v1/runs/" + name).is(404);
    assertThat(api.get("/v1/batches/" + name).json().at("/rejected/0/problem/code").asText())
        .isEqualTo("unmatched_receive");
    assertThat(gate(name)).isNotZero();

    early("PUT", "/v1/runs/" + name + "?suite=s&batch=" + name, tar(VALID)).is(202);
    api.get("/v1/runs/" + name + "/checks/s?wait=60").is(200);
    api.get(validation).is(422);
    assertThat(gate(name)).isZero();
  }

  @Test
  void otherLogsUnderAnUnvalidatedNameGetWhatTheyWouldAfterItsValidation() throws Exception {
    String slow = "{\"set\":{\"x\":1}}\n".repeat(200_000);
    early("PUT", "/v1/runs/first", tar(slow)).is(202);
    early("PUT", "/v1/runs/first", tar(VALID)).is(409);
    early("PUT", "/v1/runs/second", tar(slow + "{")).is(202);
    api.put("/v1/runs/second", tar(VALID)).is(201);
  }

  @Test
  void ofUploadsThatRaceOneSetOfLogsWinsAndTheOthersGet409() throws Exception {
    var tars = new ArrayList<byte[]>();
    var puts = new ArrayList<Callable<Api.Answer>>();
    for (int i = 0; i < 9; i++) {
      tars.add(tar("{\"set\":{\"x\":%d}}\n{\"end\":1}\n".formatted(i / 3)));
      Api node = cluster.api(i % 3);
      var body = BodyPublishers.ofByteArray(tars.getLast());
      puts.add(
          () ->
              node.send(node.request("/v1/runs/race").header("Prefer", "respond-async").PUT(body)));
    }
    List<Integer> statuses;
    try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
      statuses =
          threads.invokeAll(puts).stream().map(Future::resultNow).map(Api.Answer::status).toList();
    }
    int winner = statuses.indexOf(202);
    assertThat(winner).as("%s", statuses).isNotNegative();
    for (int i = 0; i < 9; i++) {
      assertThat(statuses.get(i))
          .as("%s", statuses)
          .isIn(i / 3 == winner / 3 ? List.of(200, 202) : List.of(409));
    }
    assertThat(api.get("/v1/runs/race/logs").bytes()).isEqualTo(tars.get(winner));
  }

  @Test
  void eachRunOfAPackIsAnsweredEarlyAndJudgedByItself() throws Exception {
    var tar = new ByteArrayOutputStream();
    TarOfRuns.write(
        List.of(
            RunSource.ofLogs("p1", Map.of("a.jsonl", VALID)),
            RunSource.ofLogs("p2", Map.of("a.jsonl", UNMATCHED)),
            RunSource.ofLogs("p3", Map.of("b.jsonl", VALID))),
        tar);
    JsonNode runs =
        early("POST", "/v1/batches/pack/runs?suite=s", tar.toByteArray())
            .is(200)
            .json()
            .get("runs");
    assertThat(runs.findValuesAsText("status")).containsExactly("202", "202", "202");
    api.get("/v1/runs/p1/checks/s?wait=60").is(200);
    api.get("/v1/runs/p2/checks/s?wait=60").is(422);
    api.get("/v1/runs/p3/checks/s?wait=60").is(200);
    assertThat(api.get("/v1/batches/pack").json().get("rejected")).hasSize(1);
  }

  /** A rebuild takes whatever is in the store for a stored run, which may have such a file. */
  @Test
  void onlyAFaultThatAStoredRunIsForgivenIsToldAtOnce() throws Exception {
    early("PUT", "/v1/runs/stray", tar(Map.of("a.jsonl", VALID, "b.log", VALID))).is(422);
    early("PUT", "/v1/runs/junk", "no tar".getBytes(UTF_8)).is(202);
    api.get("/v1/runs/junk/validation?wait=60").is(422);
    early("PUT", "/v1/runs/empty", new byte[0]).is(202);
    api.get("/v1/runs/empty/validation?wait=60").is(422);
  }

  @ParameterizedTest
  @ValueSource(strings = {"--wait", "--parallel=2"})
  void submitTellsOfALateRejectionAsCheckDoes(String option) throws Exception {
    Path good = Files.createDirectories(folder.resolve("g" + option.length()));
    Path bad = Files.createDirectories(folder.resolve("b" + option.length()));
    Files.writeString(good.resolve("a.jsonl"), VALID);
    Files.writeString(bad.resolve("a.jsonl"), UNMATCHED);
    Ran local = Ran.cutcheck("check", bad, good, "--suite", suite);
    Ran sent =
        Ran.cutcheck(
            "submit",
            bad,
            good,
            "--suite",
            suite,
            "--server",
            cluster.servers(),
            "--batch",
            "sent" + option.length(),
            option);
    assertThat(sent.exit()).isEqualTo(local.exit()).isNotZero();
    assertThat(sent.out() + sent.err()).contains("unmatched_receive");
  }

  /** A folder of JSON is sent as columns, and a tar as it is. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aRunCountsOnceThoughItComesInTwoEncodings(boolean tarFirst) throws Exception {
    String name = "forms-" + tarFirst;
    Path run = Files.createDirectories(folder.resolve(name));
    Files.writeString(run.resolve("a.jsonl"), VALID);
    List<Path> forms = List.of(run, Files.write(folder.resolve(name + ".tar"), tar(VALID)));
    for (Path form : tarFirst ? forms.reversed() : forms) {
      Ran sent =
          Ran.cutcheck(
              "submit",
              form,
              "--suite",
              suite,
              "--server",
              cluster.servers(),
              "--batch",
              name,
              "--runs",
              2,
              "--wait");
      assertThat(sent.exit()).as(sent.err()).isZero();
    }
    assertThat(api.get("/v1/batches/" + name).json().get("runs")).hasSize(1);
    assertThat(gate(name)).isEqualTo(3);
  }

  private static int gate(String batch) throws IOException {
    return Ran.cutcheck("digest", batch, "--fail-on-new", "--server", cluster.servers()).exit();
  }

  private static Api.Answer early(String method, String path, byte[] tar) throws Exception {
    return api.send(
        api.request(path)
            .header("Prefer", "respond-async")
            .method(method, BodyPublishers.ofByteArray(tar)));
  }

  private static byte[] tar(String log) throws Exception {
    return tar(Map.of("a.jsonl", log));
  }

  private static byte[] tar(Map<String, String> files) throws Exception {
    var tar = new ByteArrayOutputStream();
    Traces.writeTar(RunSource.ofLogs("run", files), tar);
    return tar.toByteArray();
  }
}
