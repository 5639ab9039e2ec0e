package io.cutcheck.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.cutcheck.check.CheckOptions;
import io.cutcheck.check.Checker;
import io.cutcheck.cluster.client.ClusterClient;
import io.cutcheck.cluster.common.Sha256;
import io.cutcheck.detect.search.WorkerSession;
import io.cutcheck.detect.search.Workers;
import io.cutcheck.generate.GeneratedRun;
import io.cutcheck.generate.Generator;
import io.cutcheck.generate.Recipe;
import io.cutcheck.query.Suite;
import io.cutcheck.testkit.Eventually;
import io.cutcheck.testkit.GossipRuns;
import io.cutcheck.testkit.Machine;
import io.cutcheck.testkit.RandomRun;
import io.cutcheck.testkit.RandomRuns;
import io.cutcheck.trace.RunSource;
import io.cutcheck.trace.Traces;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** One search on four real nodes, whose report must be the local one whatever befalls them. */
@Tag("long")
class SpreadSearchTest {
  private static final int NODES = 4;
  private static final Map<Machine, Fault> STRUCK = new HashMap<>();
  private static final long AMPLE = 1_000_000_000_000L;

  @TempDir private static Path folder;
  private static TestCluster cluster;
  private static ClusterClient client;
  private static Case needle;
  private static Case haystack;

  enum Fault {
    KILL,
    PAUSE;

    void strike(Machine node) throws Exception {
      STRUCK.put(node, this);
      if (this == KILL) {
        node.kill();
      } else {
        node.pause();
      }
    }

    void heal(Machine node) throws Exception {
      STRUCK.remove(node);
      if (this == KILL) {
        node.start();
      } else {
        node.resume();
      }
      cluster.awaitReady(0, 1, 2, 3);
    }
  }

  /** A run and a suite, their verdict on this machine, and the last unit that it took. */
  private record Case(Path logs, String suite, JsonNode verdict, byte[] lastUnit) {
    static Case of(Path logs, String suite, String query, long budget) throws Exception {
      String toml = "[q]\nquery = '%s'\nbudget = %d\n".formatted(query, budget);
      client.putSuite(suite, toml);
      Recording workers = new Recording();
      byte[] report =
          new Checker(Traces.read(RunSource.of(logs)))
              .report("local", Suite.parse(toml), CheckOptions.DEFAULT.withWorkers(workers))
              .toBytes();
      return new Case(logs, suite, verdictOf(new ObjectMapper().readTree(report)), workers.last);
    }

    static Case hot(String name, long cuts, boolean withNeedle, long budget) throws Exception {
      GeneratedRun run = Generator.generate(Recipe.of(1, 8, 2_000).hot(cuts, withNeedle));
      return of(run.writeTo(folder.resolve(name)), name, run.queries().getFirst().query(), budget);
    }

    void start(String run) throws Exception {
      client.upload(run, logs, suite, null);
    }

    void assertSameAsLocal(String run) throws Exception {
      assertThat(verdictOf(client.awaitReport(run, suite, false))).isEqualTo(verdict);
    }

    String status() {
      return verdict.path("status").asText();
    }
  }

  @BeforeAll
  static void start() throws Exception {
    Path traps = Files.createDirectory(folder.resolve("traps"));
    cluster =
        TestCluster.up(
            folder.resolve("cluster"),
            NODES,
            "--cores=1",
            "--checkpoint-every=1s",
            "--unit-traps=" + traps);
    client = new ClusterClient(cluster.urls());
    needle = Case.hot("needle", 3_000_000_000L, true, AMPLE);
    haystack = Case.hot("haystack", 8_000_000_000L, false, AMPLE);
    assertThat(List.of(needle.status(), haystack.status())).containsExactly("held", "never_held");
  }

  /** A case that fails has not come to that. */
  @AfterEach
  void healWhatIsLeft() throws Exception {
    for (var left : Map.copyOf(STRUCK).entrySet()) {
      left.getValue().heal(left.getKey());
    }
  }

  @AfterAll
  static void stop() {
    client.close();
    cluster.close();
  }

  @ParameterizedTest
  @EnumSource
  void theWorkerThatHoldsTheNeedleFails(Fault fault) throws Exception {
    String run = "needle-" + fault;
    List<Integer> before = holdings();
    Files.createFile(folder.resolve("traps").resolve(Sha256.of(needle.lastUnit()).hash()));
    needle.start(run);
    Eventually.holds("a node to take the needle", () -> !holdings().equals(before));
    int holder = 0;
    while (holdings().get(holder).equals(before.get(holder))) {
      holder++;
    }
    fault.strike(cluster.node(holder));
    needle.assertSameAsLocal(run);
    fault.heal(cluster.node(holder));
    needle.assertSameAsLocal(run);
  }

  @ParameterizedTest
  @EnumSource
  void theOwnerFailsAndItsLastCheckpointIsResumed(Fault fault) throws Exception {
    String run = "haystack-" + fault;
    String saved = run + ",haystack@v1 has saved a search at (\\d+) steps";
    haystack.start(run);
    Eventually.holds("helpers", () -> progress(run, haystack).matches(".* on [2-4] nodes.*"));
    long shown =
        Long.parseLong(
            progress(run, haystack)
                .replaceAll(".*nodes?: ([0-9,]+) steps.*", "$1")
                .replace(",", ""));
    int owner = -1;
    int savesThen = numbersInLogs(saved).size();
    // The first may have been under way already; the second was begun within one interval.
    Eventually.holds("two checkpoints", () -> numbersInLogs(saved).size() >= savesThen + 2);
    while (numbers(cluster.node(++owner), saved).isEmpty()) {
      assertThat(owner).isLessThan(NODES - 1);
    }
    fault.strike(cluster.node(owner));
    long lastSaved = numbers(cluster.node(owner), saved).getLast();
    haystack.assertSameAsLocal(run);
    assertThat(lastSaved).isGreaterThanOrEqualTo(shown);
    assertThat(numbersInLogs(run + ",haystack@v1 resumes a search at (\\d+) steps"))
        .isNotEmpty()
        .allSatisfy(steps -> assertThat(steps).isGreaterThanOrEqualTo(lastSaved));
    fault.heal(cluster.node(owner));
    haystack.assertSameAsLocal(run);
    assertThat(client.get("/v1/cluster").path("alarms")).isEmpty();
  }

  @Test
  void theWindowsOfAPeakAreSpreadAndOutliveTheirOwner() throws Exception {
    Path logs = GossipRuns.of(40, 40_000).writeTo(folder.resolve("gossip"));
    Case peak = Case.of(logs, "peak", "highest " + GossipRuns.LAGGING, AMPLE);
    assertThat(peak.verdict().path("method").asText()).isEqualTo("windows");
    String saved = "gossip,peak@v1 has saved a search at (\\d+) steps";
    peak.start("gossip");
    Eventually.holds("helpers", () -> progress("gossip", peak).matches(".* on [2-4] nodes.*"));
    Eventually.holds("a checkpoint", () -> !numbersInLogs(saved).isEmpty());
    int owner = 0;
    while (numbers(cluster.node(owner), saved).isEmpty()) {
      owner++;
    }
    Fault.KILL.strike(cluster.node(owner));
    long lastSaved = numbers(cluster.node(owner), saved).getLast();
    peak.assertSameAsLocal("gossip");
    assertThat(numbersInLogs("gossip,peak@v1 resumes a search at (\\d+) steps"))
        .isNotEmpty()
        .allSatisfy(steps -> assertThat(steps).isGreaterThanOrEqualTo(lastSaved));
    Fault.KILL.heal(cluster.node(owner));
  }

  @Test
  void helpersAreLetGoWhenTheSearchEnds() throws Exception {
    Case brief = Case.hot("brief", 1_000_000_000, false, AMPLE);
    for (int round = 0; round < 4; round++) {
      // Spelled anew each time, so that no checkpoint of the last round is found.
      String query = brief.verdict().path("query").asText() + " or " + round + " < 0";
      client.putSuite("brief" + round, "[q]\nquery = '%s'\nbudget = %d\n".formatted(query, AMPLE));
      client.upload("brief", brief.logs(), "brief" + round, null);
      client.awaitReport("brief", "brief" + round, false);
      awaitIdle();
    }
    assertThat(allLogs())
        .contains("helping with a search of brief")
        .doesNotContain("a search of brief has fallen silent");
  }

  @Test
  void aLargerBudgetGoesOnFromTheLedgerAndASmallerOneDoesNot() throws Exception {
    String query = haystack.verdict().path("query").asText();
    for (long millions : new long[] {600, 1_000, 300}) {
      Case limited = Case.of(haystack.logs(), "m" + millions, query, millions * 1_000_000);
      assertThat(limited.status()).isEqualTo("incomplete");
      limited.start("budgets");
      limited.assertSameAsLocal("budgets");
    }
    assertThat(numbersInLogs("budgets,m1000@v1 resumes a search at (\\d+) steps"))
        .singleElement()
        .satisfies(steps -> assertThat(steps).isBetween(500_000_000L, 600_000_000L));
    assertThat(numbersInLogs("budgets,m300@v1 resumes a search at (\\d+) steps")).isEmpty();
  }

  @Test
  void definitelyIsSearchedAcrossNodesWhileOneDies() throws Exception {
    // The sum climbs to 88 in steps of 1 or 2, so it can't jump over both 41 and 42.
    Map<String, String> logs = new HashMap<>();
    for (int process = 0; process < 8; process++) {
      StringBuilder log = new StringBuilder();
      for (int x : new int[] {1, 3, 4, 6, 8, 10, 11}) {
        log.append("{\"set\":{\"x\":").append(x).append("}}\n");
      }
      logs.put("n" + process + ".jsonl", log.toString());
    }
    Path run = new RandomRun("climbers", logs).writeTo(folder.resolve("climbers"));
    String query = "definitely (sum(p.x for p in procs) + 1) // 2 % 50 == 21";
    Case wall = Case.of(run, "wall", query, AMPLE);
    assertThat(wall.status()).isEqualTo("held");
    wall.start("climbers");
    Eventually.holds("helpers", () -> progress("climbers", wall).matches(".* on [2-4] nodes.*"));
    int helper = 0;
    while (!cluster.node(helper).log().contains("helping with a search of climbers")) {
      helper++;
    }
    Fault.KILL.strike(cluster.node(helper));
    assertThat(progress("climbers", wall)).as("the kill came in mid-search").contains("searching");
    wall.assertSameAsLocal("climbers");
    Fault.KILL.heal(cluster.node(helper));
  }

  @Test
  void anEndlessSearchStarvesNoOrdinaryCheck() throws Exception {
    GeneratedRun vast = Generator.generate(Recipe.of(2, 12, 2_000).hot(100 * AMPLE, false));
    String toml = "[q]\nquery = '%s'\nbudget = %d\n";
    client.putSuite("vast", toml.formatted(vast.queries().getFirst().query(), 1_000 * AMPLE));
    Case endless = new Case(vast.writeTo(folder.resolve("vast")), "vast", null, null);
    endless.start("vast");
    Eventually.holds("all to help", () -> progress("vast", endless).contains("on 4 nodes"));
    Path small = RandomRuns.small(1).writeTo(folder.resolve("small"));
    Case ordinary = Case.of(small, "ordinary", "possibly all(p.a for p in procs)", AMPLE);
    for (int node = 0; node < NODES; node++) {
      try (ClusterClient direct = new ClusterClient(List.of(cluster.url(node)))) {
        direct.upload("small-" + node, small, "ordinary", null);
      }
      ordinary.assertSameAsLocal("small-" + node);
    }
    assertThat(progress("vast", endless)).contains("searching");
    client.delete("vast");
    awaitIdle();
  }

  private static void awaitIdle() throws Exception {
    Eventually.holds(
        "every node to have nothing running and nothing waiting",
        () -> {
          JsonNode status = client.get("/v1/cluster");
          return status.findValuesAsText("running").equals(Collections.nCopies(NODES, "0"))
              && status.findValuesAsText("waiting").equals(Collections.nCopies(NODES, "0"));
        });
  }

  private static String allLogs() throws IOException {
    StringBuilder logs = new StringBuilder();
    for (int node = 0; node < NODES; node++) {
      logs.append(cluster.node(node).log());
    }
    return logs.toString();
  }

  private static String progress(String run, Case question) throws Exception {
    return verdictOf(client.report(run, question.suite(), 0, false)).path("progress").asText();
  }

  private static JsonNode verdictOf(JsonNode report) {
    return ((ObjectNode) report.path("verdicts").get(0)).without("stats");
  }

  private static List<Integer> holdings() throws IOException {
    List<Integer> counts = new ArrayList<>();
    for (int node = 0; node < NODES; node++) {
      counts.add(cluster.node(node).log().split("holding a trapped unit", -1).length);
    }
    return counts;
  }

  private static List<Long> numbersInLogs(String pattern) throws IOException {
    List<Long> numbers = new ArrayList<>();
    for (int node = 0; node < NODES; node++) {
      numbers.addAll(numbers(cluster.node(node), pattern));
    }
    return numbers;
  }

  private static List<Long> numbers(Machine node, String pattern) throws IOException {
    return Pattern.compile(pattern)
        .matcher(node.log())
        .results()
        .map(match -> Long.valueOf(match.group(1)))
        .toList();
  }

  /** Threads that note the last unit whose outcome was wanted. */
  private static final class Recording implements Workers {
    private final Workers threads = Workers.threads(4);
    private byte[] last;

    @Override
    public WorkerSession openSession(Task task) {
      WorkerSession workerSession = threads.openSession(task);
      return new WorkerSession() {
        @Override
        public Supplier<byte[]> submit(byte[] unit) {
          Supplier<byte[]> outcome = workerSession.submit(unit);
          return () -> {
            last = unit;
            return outcome.get();
          };
        }

        @Override
        public void close() {
          workerSession.close();
        }
      };
    }
  }
}
