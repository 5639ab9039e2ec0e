package io.cutcheck.cli;

import static io.cutcheck.cli.Ran.cutcheck;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cutcheck.cluster.client.ClusterClient;
import io.cutcheck.cluster.common.FreePorts;
import io.cutcheck.cluster.common.Receipt;
import io.cutcheck.testkit.Eventually;
import io.cutcheck.testkit.Machine;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Where no node knows that the cluster has gone back, a client's receipt makes that an error. */
@Tag("long")
@Execution(ExecutionMode.CONCURRENT)
class ReceiptsTest {
  private static final String SUITE = "[q]\nquery = 'possibly any(p.x for p in procs)'\n";
  private static final String HEADER = "Cutcheck-Receipt";
  private static final String LACKS = "the catalog lacks the receipt";

  @TempDir private Path folder;

  @Test
  void aLossIsAnErrorThoughPositionsHaveCaughtUpUntilAForcedRebuildPutsItInDoubt()
      throws Exception {
    try (var cluster = TestCluster.up(folder.resolve("cluster"), 1);
        var library = new ClusterClient(cluster.urls())) {
      Api api = cluster.api(0);
      assertThat(submit(cluster, "good", false).exit()).isZero();
      Receipt kept = receiptOfAWrite(api, "kept");
      cluster.cutPower(0);
      Path old = cluster.node(0).copyDisk();
      start(cluster, 0);
      assertThat(submit(cluster, "bad", true).exit()).isOne();
      library.setPinned("bad", true);
      Receipt lost = receiptOfAWrite(api, "lost");
      cluster.cutPower(0);
      cluster.node(0).restoreDisk(old);
      start(cluster, 0);

      assertRefused(gate(cluster));
      for (int n = 0; receiptOfAWrite(api, "other" + n).position() <= lost.position(); n++) {
        assertThat(n).isLessThan(1000);
      }
      assertRefused(gate(cluster));
      assertRefused(submit(cluster, "later", false));
      assertThatThrownBy(() -> library.describeRun("good")).hasMessageContaining(LACKS);
      showing(api, lost.toString(), "/v1/runs/good").is(412);
      showing(api, kept + ", " + lost, "/v1/runs/good").is(412);
      var twoLines =
          api.request("/v1/runs/good").headers(HEADER, kept.toString(), HEADER, lost.toString());
      api.send(twoLines).is(412);
      showing(api, kept.toString(), "/v1/runs/good").is(200);
      api.persist("/v1/runs/later").is(404);
      assertThat(alarms(api)).singleElement().asString().contains(LACKS);
      assertThat(api.get("/metrics").text()).containsPattern("cutcheck_alarms_total [1-9]");

      assertThat(tryRebuild(cluster).exit()).isEqualTo(2);
      assertThat(api.persist("POST", "/admin/rebuild", new byte[0]).is(409).text())
          .contains("nothing was rebuilt", LACKS, "--force");
      assertRefused(gate(cluster));
      assertThat(rebuild(cluster, "--force").out()).contains("in doubt", "resolutions");
      cluster.awaitReady(0);
      assertThat(gate(cluster).exit()).isEqualTo(3);
      assertThat(library.describeRun("good").has("sha256")).isTrue();
      assertThat(alarms(api)).isEmpty();
      rebuild(cluster, "--accept=");
      assertThat(gate(cluster).exit()).isZero();
    }
  }

  @Test
  void keepersThatAreRestoredFromBeforeTheClusterGrewPassNothing() throws Exception {
    var newcomers = new ArrayList<Machine>();
    try (var cluster = TestCluster.up(folder.resolve("cluster"), 3)) {
      assertThat(submit(cluster, "good", false).exit()).isZero();
      cluster.cutPower(0, 1, 2);
      List<Path> old = copies(cluster);
      start(cluster, 0, 1, 2);
      int port = FreePorts.freeBlock(3);
      for (int n = 0; n < 3; n++) {
        newcomers.add(cluster.newcomer("new-" + n, folder.resolve("new-" + n), port + n));
        newcomers.getLast().start();
        var api = new Api(URI.create("http://127.0.0.1:" + (port + n)));
        Eventually.holds("a newcomer", () -> api.get("/readyz").status() == 200);
      }
      assertThat(submit(cluster, "bad", true).exit()).isOne();
      assertThat(gate(cluster).exit()).isOne();
      newcomers.forEach(Machine::kill);
      cluster.cutPower(0, 1, 2);
      restore(cluster, old);
      start(cluster, 0, 1, 2);

      cluster.api(0).persist("/v1/runs/bad").is(404);
      assertRefused(gate(cluster));

      rebuild(cluster, "--force");
      cluster.awaitReady(0, 1, 2);
      assertThat(gate(cluster).exit()).isEqualTo(3);
    } finally {
      newcomers.forEach(Machine::kill);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"two old disks", "an old and an empty disk", "a rebuild"})
  void norDoTwoThatGoBackToBeforeWhatTheThirdHasMissed(String with) throws Exception {
    try (var cluster = TestCluster.up(folder.resolve("cluster"), 3)) {
      assertThat(submit(cluster, "good", false).exit()).isZero();
      Eventually.holds(
          "all to have heard of their cluster",
          () ->
              IntStream.range(0, 3)
                  .allMatch(n -> Files.exists(cluster.node(n).data().resolve("heard"))));
      cluster.cutPower(2);
      receiptOfAWrite(cluster.api(0), "other");
      cluster.node(0).pause();
      cluster.node(1).pause();
      List<Path> old = copies(cluster);
      cluster.node(0).resume();
      cluster.node(1).resume();
      assertThat(submit(cluster, "bad", true).exit()).isOne();
      cluster.cutPower(0, 1);
      restore(cluster, old);
      if (with.contains("empty")) {
        cluster.node(1).wipeDisk();
      }
      for (int n = 0; n < 3; n++) {
        if (with.contains("rebuild")) {
          Files.move(cluster.node(n).data().resolve("keeper"), folder.resolve("keeper-" + n));
        }
        cluster.node(n).start();
      }
      if (with.contains("rebuild")) {
        Api api = cluster.api(0);
        Eventually.holds("advice", () -> api.get("/readyz").text().contains("cluster rebuild"));
        assertRefused(tryRebuild(cluster));
      }
      cluster.awaitReady(0, 1, 2);

      assertRefused(gate(cluster));
    }
  }

  @Test
  void noNodeThatLagsRaisesAnAlarmAndNoForgedReceiptFailsAnotherCall() throws Exception {
    try (var cluster = TestCluster.up(folder.resolve("cluster"), 4)) {
      Api api = cluster.api(0);
      Receipt last = null;
      for (int n = 0; n < 40; n++) {
        last = receiptOfAWrite(cluster.api(n % 4), "s" + n);
        showing(cluster.api((n + 3) % 4), last.toString(), "/v1/suites/s" + n).is(200);
      }
      cluster.node(3).pause();
      last = receiptOfAWrite(api, "unheard");
      cluster.node(3).resume();
      showing(cluster.api(3), last.toString(), "/v1/suites/unheard").is(200);
      assertThat(alarms(api)).isEmpty();

      long id = last.cluster();
      showing(api, new Receipt(id + 1, 1L << 50, 1).toString(), "/v1/runs").is(200);
      for (String garbled : List.of("x", last + "0", "-" + last, (last + ",").repeat(17))) {
        showing(api, garbled, "/v1/runs").is(400);
      }
      for (Receipt forged :
          List.of(
              new Receipt(id, 999_999_999_999_999_999L, last.term()),
              new Receipt(id, last.position(), last.term() + 1),
              new Receipt(id, 1, 0))) {
        for (int n = 0; n < 4; n++) {
          showing(cluster.api(n), forged.toString(), "/v1/runs").is(412);
        }
      }
      assertThat(alarms(api)).hasSize(1);
      assertThat(submit(cluster, "good", false).exit()).isZero();
      assertThat(gate(cluster).exit()).isZero();
      assertThat(tryRebuild(cluster).exit()).isEqualTo(2);
      assertThat(api.get("/metrics").text()).contains("cutcheck_catalog_stopped 0");
      rebuild(cluster, "--accept=");
      assertThat(alarms(api)).isEmpty();
      rebuild(cluster);
    }
  }

  @Test
  void aNodeThatIsItsOwnOnlyKeeperServesBeforeItHasAnyReceiptToGive() throws Exception {
    try (var cluster = TestCluster.up(folder.resolve("cluster"), 1)) {
      cluster.cutPower(0);
      cluster.node(0).wipeDisk();
      start(cluster, 0);
      Api api = cluster.api(0);

      showing(api, new Receipt(1, 1, 1).toString(), "/v1/runs").is(200);
      assertThat(api.get("/v1/cluster/position").is(200).json().path("position").asLong()).isZero();
      showing(api, receiptOfAWrite(api, "s").toString(), "/v1/suites/s").is(200);
    }
  }

  private static void assertRefused(Ran ran) {
    assertThat(ran.exit()).as(ran.err()).isEqualTo(4);
    assertThat(ran.err()).contains(LACKS);
  }

  private Ran submit(TestCluster cluster, String name, boolean fails) throws IOException {
    Path run = Files.createDirectories(folder.resolve(name));
    Files.writeString(
        run.resolve("a.jsonl"), "{\"set\":{\"x\":%b}}\n{\"end\":1}\n".formatted(fails));
    Path suite = Files.writeString(folder.resolve("s.toml"), SUITE);
    return cutcheck(
        "submit", run, "--suite", suite, "--batch=night", "--wait", "--server", cluster.url(0));
  }

  /** Asks another node than {@link #submit}, if there is one. */
  private static Ran gate(TestCluster cluster) {
    return cutcheck("digest", "night", "--fail-on-new", "--server", cluster.urls().getLast());
  }

  private static Ran rebuild(TestCluster cluster, String... flags) {
    Ran ran = tryRebuild(cluster, flags);
    assertThat(ran.exit()).as(ran.err()).isZero();
    return ran;
  }

  private static Ran tryRebuild(TestCluster cluster, String... flags) {
    var words = new ArrayList<>(List.of("cluster", "rebuild", "--server", cluster.servers()));
    words.addAll(List.of(flags));
    return cutcheck(words.toArray());
  }

  private static Receipt receiptOfAWrite(Api api, String suite) {
    Api.Answer answer = api.persist("PUT", "/v1/suites/" + suite, SUITE.getBytes(UTF_8));
    return Receipt.parse(answer.header(HEADER)).orElseThrow();
  }

  private static Api.Answer showing(Api api, String receipt, String path) {
    var answers = new ArrayList<Api.Answer>();
    Eventually.holds(
        "an answer",
        () ->
            answers.add(api.send(api.request(path).header(HEADER, receipt)))
                && answers.getLast().status() != 503);
    return answers.getLast();
  }

  private static List<String> alarms(Api api) {
    return api.persist("/v1/cluster")
        .json()
        .path("alarms")
        .valueStream()
        .map(Object::toString)
        .toList();
  }

  private static void start(TestCluster cluster, int... nodes) throws IOException {
    for (int n : nodes) {
      cluster.node(n).start();
    }
    cluster.awaitReady(nodes);
  }

  private static List<Path> copies(TestCluster cluster) throws IOException {
    return List.of(
        cluster.node(0).copyDisk(), cluster.node(1).copyDisk(), cluster.node(2).copyDisk());
  }

  private static void restore(TestCluster cluster, List<Path> copies) throws IOException {
    for (int n = 0; n < copies.size(); n++) {
      cluster.node(n).restoreDisk(copies.get(n));
    }
  }
}
