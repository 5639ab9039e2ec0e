package io.cutcheck.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.cutcheck.testkit.Eventually;
import io.cutcheck.trace.RunSource;
import io.cutcheck.trace.Traces;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.http.HttpClient;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One name may be that of two runs, and one run may have two names. On a real node. */
class RunIdentityTest {
  @TempDir private static Path folder;
  private static TestCluster cluster;
  private static Team team;

  @BeforeAll
  static void start() throws Exception {
    cluster = TestCluster.up(folder.resolve("cluster"), 1);
    team = new Team("pay", folder, List.of("--server=" + cluster.servers()));
  }

  @AfterAll
  static void stop() {
    cluster.close();
  }

  @Test
  void onlyTheRunThatWasRejectedMendsThat() throws Exception {
    assertThat(gate("a", run("a/raft/a-1", "!"), run("a/raft/a-2", "!"))).isEqualTo(2);
    assertThat(gate("a", run("a/raft/a-2", "."))).isEqualTo(2);
    assertThat(rejected("a")).containsExactly("a-1");

    Path namesake = run("a/paxos/a-1", ".");
    assertThat(gate("a", namesake)).isEqualTo(2);
    assertThat(gate("a", namesake)).isEqualTo(2);
    assertThat(gate("a", namesake, "--runs=3")).isEqualTo(3);
  }

  @Test
  void oneShardsRepairLeavesAnothersRejection() throws Exception {
    gate("b", run("b/raft/b-1", "!"));
    gate("b", run("b/paxos/b-1", "!"));

    assertThat(gate("b", run("b/paxos/b-1", "."))).isEqualTo(2);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3})
  void aRunCountsOnceInWhicheverFormItComesFirst(int first) throws Exception {
    String day = "c" + first;
    Path run = run(day + "/seed-1", ".");
    var forms =
        new ArrayList<>(
            List.of(
                run,
                Files.createSymbolicLink(folder.resolve(day + "-latest"), run),
                Files.write(run.resolveSibling("seed-1.tar"), tar(run)),
                run(day + "/seed-1.bak", ".")));
    Collections.rotate(forms, -first);

    for (Path form : forms) {
      assertThat(gate(day, form, "--runs=2")).as("%s", form).isEqualTo(3);
    }
    assertThat(gate(day, run(day + "/seed-2", "."))).as("the same logs of another seed").isZero();
  }

  @Test
  void itIsTheLogsThatMakeAnotherFormAndNeitherTheNameNorTheTar() throws Exception {
    Path run = run("e/disk-copy", ".");
    gate("e", run, "--runs=2");
    compress(run);

    assertThat(gate("e", Files.createSymbolicLink(run.resolveSibling("e-latest"), run)))
        .isEqualTo(3);
    assertThat(gate("e", run("e/disk-backup", "z"))).isZero();
  }

  @Test
  void anExpiredRunIsNeitherReplacedByAnotherFromItsFolderNorCountedTwice() throws Exception {
    try (var brief = TestCluster.up(folder.resolve("brief"), 1)) {
      var own = new Team("pay", folder, List.of("--server=" + brief.servers()));
      Path work = run("g/work", ".");
      int[] exits = {3, 3, 0};
      for (int at = 0; at < exits.length; at++) {
        if (at > 0) {
          brief.expire(
              "--retention-passed=1s",
              "the first run to expire",
              () -> brief.api(0).persist("/v1/batches/pay-g").json().path("expired").asInt() == 1);
        }
        run("g/work", at < 2 ? "." : "z");
        Path link = Files.createSymbolicLink(work.resolveSibling("g-" + at), work);

        assertThat(own.submit("g", "", link, "--runs=2", "--fail-on-new").exit())
            .as("%s", link)
            .isEqualTo(exits[at]);
      }
    }
  }

  /** Each of three batches gets the forms in another order. */
  @Test
  void anExpiredRunCountsOnceInAnotherEncodingOrSpelling() throws Exception {
    List<String> days = List.of("j0", "j1", "j2");
    List<String> forms = List.of("", ".copy", ".bak");
    for (String day : days) {
      Path json = run(day + "/" + day + "-1", ".");
      assertThat(Ran.cutcheck("convert", json, "--to=columns", "--out", json + ".copy").exit())
          .isZero();
      assertThat(
              Ran.cutcheck("convert", json + ".copy", "--to=jsonl", "--out", json + ".bak").exit())
          .isZero();
    }
    try (var brief = TestCluster.up(folder.resolve("forms"), 1)) {
      var own = new Team("pay", folder, List.of("--server=" + brief.servers()));
      for (int turn = 0; turn < forms.size(); turn++) {
        for (int first = 0; first < days.size(); first++) {
          String day = days.get(first);
          Path form = folder.resolve(day, day + "-1" + forms.get((first + turn) % forms.size()));
          assertThat(own.submit(day, "", form, "--runs=2", "--fail-on-new").exit())
              .as("%s", form)
              .isEqualTo(3);
        }
        Api api = brief.api(0);
        brief.expire(
            "--retention-passed=1s",
            "each batch's one run to expire",
            () ->
                days.stream()
                        .map(day -> api.persist("/v1/batches/pay-" + day).json())
                        .allMatch(batch -> batch.path("expired").asInt() == 1)
                    && api.persist("/v1/runs").json().path("runs").isEmpty());
      }
      for (String day : days) {
        Path other = run(day + "/" + day + "-2", ".");
        assertThat(own.submit(day, "", other, "--runs=2", "--fail-on-new").exit()).isZero();
      }
    }
  }

  @Test
  void aLinkIsKnownThoughAnotherRunHasComeFromALikeNamedPath() throws Exception {
    Path run = run("h/h-disk", ".");
    gate("h", run, "--runs=3");
    gate("h", run("h/h-disk-copy", "z"));

    assertThat(gate("h", Files.createSymbolicLink(run.resolveSibling("h-latest"), run)))
        .isEqualTo(3);
    assertThat(gate("h", run("h/h-disk-backup", "v"))).isZero();
  }

  @Test
  void anUploadThatMayNotBeRenamedIsComparedByItsLogsToo() throws Exception {
    Path run = run("i/work", ".");
    String path = "/v1/runs/%s?batch=pay-i&origin=machine.work";
    cluster.api(0).persist("PUT", path.formatted("i-1"), tar(run));
    compress(run);
    cluster.api(0).persist("PUT", path.formatted("i-latest"), tar(run));
    cluster.api(0).persist("PUT", path.formatted("i-2"), tar(run("i/next", "z")));

    assertThat(rejected("i")).containsExactly("i-latest+twice");
    assertThat(cluster.api(0).persist("/v1/batches/pay-i").json().path("runs")).hasSize(3);
  }

  @Test
  void aTarMendsItsRejectionThoughItIsStoredAsItsFolder() throws Exception {
    Path run = run("f/f-1", ".");
    Path tar = Files.write(run.resolveSibling("f-1.tar"), Arrays.copyOf(tar(run), 540));
    gate("f", tar);
    assertThat(gate("f", run)).isEqualTo(2);

    assertThat(gate("f", Files.write(tar, tar(run)))).isZero();
  }

  @Test
  void theRunsThatPinsKeepOfEarlierBatchesAreNotInANewOnesWay() throws Exception {
    gate("main", run("d/main/d-1", "."));
    for (String bug : List.of("x", "y")) {
      assertThat(gate("d", run("d/" + bug + "/d-1", bug))).isOne();
      for (JsonNode run : cluster.api(0).persist("/v1/batches/pay-d").json().path("runs")) {
        team.command("pin", run.asText());
      }
      team.command("delete", "batch", "pay-d");
    }
    Path fixed = run("d/fixed/d-1", "z");

    assertThat(gate("d", fixed, "--runs=1")).isZero();
    assertThat(team.command("compare", "pay-main", "pay-d").out()).contains("1 seed in both");
    assertThat(gate("d", fixed, "--runs=2")).isEqualTo(3);
  }

  @ParameterizedTest
  @ValueSource(strings = {"runs/%s", "batches/%s", "runs/%s/pin"})
  void aPlainDeleteThatMayBeAHeldBackAttemptSparesWhatHasComeSince(String route) throws Exception {
    String name = "held" + route.length();
    String path = "/v1/" + route.formatted(name);
    String run = "/v1/runs/" + name;
    Api api = cluster.api(0);
    byte[] logs = tar(run(name, "."));
    Runnable store =
        () -> {
          api.persist("PUT", run + "?batch=" + name, logs);
          api.persist("PUT", run + "/pin", new byte[0]).is(204);
        };
    store.run();
    assertThat(plainDelete(path)).isEqualTo(428);
    assertThat(api.persist("DELETE", path, new byte[0]).status()).isIn(200, 204);
    store.run();

    assertThat(plainDelete(path)).isEqualTo(428);

    assertThat(api.persist(run).json().path("pinned").asBoolean()).isTrue();
    assertThat(api.persist("/v1/batches/" + name).json().has("kept")).isFalse();
    String position = api.persist("/v1/cluster/position").json().path("position").asText();
    assertThat(api.send(api.request(path).DELETE().header("Cutcheck-Sent-At", position)).status())
        .isIn(200, 204);
  }

  private static int plainDelete(String path) {
    var status = new AtomicInteger();
    try (var http = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build()) {
      Eventually.holds(
          "an answer",
          () -> {
            status.set(
                http.send(cluster.api(0).request(path).DELETE().build(), BodyHandlers.discarding())
                    .statusCode());
            return status.get() != 503;
          });
    }
    return status.get();
  }

  private static int gate(String day, Object... words) throws IOException {
    return team.submit(
            day, "", Stream.concat(Stream.of(words), Stream.of("--fail-on-new")).toArray())
        .exit();
  }

  private static List<String> rejected(String day) {
    return cluster
        .api(0)
        .persist("/v1/batches/pay-" + day)
        .json()
        .path("rejected")
        .findValuesAsText("run");
  }

  private static Path run(String path, String letter) throws IOException {
    Path run = Files.createDirectories(folder.resolve(path));
    Files.write(
        run.resolve("a.jsonl"),
        Files.readAllBytes(team.runs(letter).getFirst().resolve("a.jsonl")));
    return run;
  }

  private static void compress(Path run) throws IOException {
    try (var packed = new GZIPOutputStream(Files.newOutputStream(run.resolve("a.jsonl.gz")))) {
      Files.copy(run.resolve("a.jsonl"), packed);
    }
    Files.delete(run.resolve("a.jsonl"));
  }

  private static byte[] tar(Path run) throws Exception {
    var tar = new ByteArrayOutputStream();
    Traces.writeTar(RunSource.of(run), tar);
    return tar.toByteArray();
  }
}
