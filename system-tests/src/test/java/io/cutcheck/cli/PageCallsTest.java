package io.cutcheck.cli;

import static io.cutcheck.cli.Ran.cutcheck;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** The calls behind the page, without a browser. Only one of the two nodes has each run. */
@Execution(ExecutionMode.CONCURRENT)
class PageCallsTest {
  private static final Path LEASES = Ran.REPOSITORY.resolve("examples/leases");
  private static final String DIAGRAM = "/v1/runs/leases/checks/suite/diagram";

  @TempDir private static Path folder;
  private static TestCluster cluster;
  private static Api api;

  @BeforeAll
  static void start() throws Exception {
    cluster = TestCluster.up(folder.resolve("cluster"), 2, "--copies", "1");
    api = new Api(cluster.url(0));
    Ran ran =
        cutcheck(
            "submit",
            LEASES,
            "--server=" + cluster.servers(),
            "--suite=" + LEASES.resolve("suite.toml"),
            "--batch=night",
            "--wait",
            "--html=" + folder.resolve("night.html"));
    assertThat(ran.exit()).as(ran.err()).isEqualTo(1);
  }

  @AfterAll
  static void stop() {
    cluster.close();
  }

  @Test
  void everyNodeServesThePageAndTheSameDiagram() throws Exception {
    Api other = new Api(cluster.url(1));
    assertThat(other.get("/").is(200).header("Content-Security-Policy"))
        .contains("default-src 'none'", "script-src 'self' 'sha256-")
        .doesNotContain("unsafe");
    JsonNode window = api.get(DIAGRAM + "?name=two_leases").is(200).json();
    assertThat(window.get("lanes").findValuesAsText("process")).containsExactly("a", "b", "server");
    assertThat(other.get(DIAGRAM + "?name=two_leases").is(200).json()).isEqualTo(window);
  }

  @Test
  void aFailureIsDiagnosedOnRequest() throws Exception {
    String diagnosis = "/v1/runs/leases/checks/suite/diagnosis?name=two_leases";
    JsonNode brief = api.get(diagnosis).is(200).json();
    assertThat(brief.get("in_timestamp_order").asBoolean()).isFalse();
    assertThat(brief.has("margin")).isFalse();
    assertThat(api.get(diagnosis + "&margin=true").is(200).json().get("margin").asInt())
        .isEqualTo(3);
  }

  @Test
  void selectPrintsTheSameRowsAsOnThisMachine() throws Exception {
    Path suite =
        Files.writeString(
            folder.resolve("derived.toml"),
            "[derive.heard]\n"
                + "init = 0\n"
                + "step = 'prev(e).heard + count(true for m in receives(e))'\n");
    String rows = "(name(p), p.heard, p.heard > 1, \"=1\") for p in procs";
    Ran local = cutcheck("select", rows, LEASES, "--suite", suite);
    assertThat(local.out()).hasLineCount(3);
    Ran remote =
        cutcheck(
            "select", rows, "--suite", suite, "--batch=night", "--server=" + cluster.servers());
    assertThat(remote.exit()).as(remote.err()).isZero();
    assertThat(remote.out()).isEqualTo(local.out());
    Ran missing =
        cutcheck(
            "select", "name(p) for p in procs", "none", "leases", "--server=" + cluster.servers());
    assertThat(missing.exit()).isEqualTo(2);
    assertThat(missing.out()).hasLineCount(3);
    assertThat(
            cutcheck("select", "1 for p in procs", "--batch=none", "--server=" + cluster.servers())
                .exit())
        .isEqualTo(2);
    api.post("/v1/runs/leases/rows", "{\"select\":\"p.none for p in procs\"}").is(422);
    api.post("/v1/runs/leases/rows", "{\"select\":\"1 for p in procs\",\"suite\":\"[\"}").is(422);
    api.post("/v1/runs/leases/rows", "{}").is(400);
  }

  @Test
  void aQueryWithDerivedVariablesHasItsVerdictProofAndDiagram() throws Exception {
    api.put(
            "/v1/suites/derived",
            "[derive.n]\n"
                + "init = 0\n"
                + "step = 'prev(e).n + 1'\n"
                + "[many]\n"
                + "query = 'possibly any(p.n > 1 for p in procs)'\n"
                + "[all]\n"
                + "query = 'finally sum(p.n for p in procs) - count(true for e in events)'\n")
        .is(201);
    api.put("/v1/runs/leases/checks/derived", "").is(202);
    JsonNode verdicts =
        api.get("/v1/runs/leases/checks/derived?wait=60&proofs=true")
            .is(200)
            .json()
            .get("verdicts");
    assertThat(verdicts.at("/0/status").asText()).isEqualTo("held");
    assertThat(verdicts.at("/1/value").asText()).isEqualTo("0");
    String expanded =
        "finally len(proc(\\\"a\\\").m) where derive \\\"m\\\" (0: 0) put ((seq(e), 1) for n in"
            + " receives(e))";
    assertThat(
            api.post("/v1/runs/leases/queries?wait=60", "{\"query\":\"" + expanded + "\"}")
                .json()
                .path("status")
                .asText())
        .isEqualTo("measured");
    for (String view : List.of("diagram?name=many", "diagram?name=all", "diagnosis?name=many")) {
      api.get("/v1/runs/leases/checks/derived/" + view).is(200);
    }
  }

  @Test
  void getGivesAFolderWithTheSameRun() {
    Path copy = folder.resolve("got/leases");
    Ran ran = cutcheck("get", "leases", "--out", copy, "--server=" + cluster.servers());
    assertThat(ran.exit()).as(ran.err()).isZero();
    String events = "(name(e), seq(e), label(e), ts(e)) for e in events";
    assertThat(cutcheck("select", events, copy).out())
        .isNotEmpty()
        .isEqualTo(cutcheck("select", events, LEASES).out());
    assertThat(cutcheck("get", "leases", "--out", copy, "--server=" + cluster.servers()).exit())
        .isEqualTo(2);
    assertThat(
            cutcheck(
                    "get",
                    "none",
                    "--out",
                    folder.resolve("got/none"),
                    "--server=" + cluster.servers())
                .exit())
        .isEqualTo(2);
    assertThat(folder.resolve("got").toFile().list()).containsExactly("leases");
  }

  @Test
  void badRequestsAreRefusedAndExtremeOnesBounded() throws Exception {
    api.get("/page/Page.class").is(404);
    api.get("/page/..%2FPage.class").is(400);
    api.get(DIAGRAM + "?name=nothing").is(404);
    api.get(DIAGRAM + "?lanes=a,nobody").is(400);
    api.get(DIAGRAM + "?lanes=" + "a,".repeat(33)).is(400);
    api.get(DIAGRAM + "?at=left").is(400);
    api.get(DIAGRAM + "?at=-999999999&columns=999999999999").is(200);
    api.get("/v1/runs/leases/queries/none/diagram").is(404);
    api.get("/v1/batches/none/checks/suite/digest").is(404);
    JsonNode problem =
        api.post("/v1/runs/leases/plans", "{\"query\":\"possibly 1\"}").is(422).json();
    assertThat(problem.at("/error/position").asInt()).isEqualTo(9);
  }

  @Test
  void aHurriedDigestStillCountsEveryFailure() throws Exception {
    String path = "/v1/batches/night/checks/suite/digest";
    Api other = new Api(cluster.url(1));
    JsonNode hurried = other.get(path + "?wait=0").is(200).json();
    assertThat(hurried.get("failed").asInt()).isEqualTo(1);
    assertThat(hurried.get("ungrouped").asInt()).isZero();
    assertThat(other.get(path).json().at("/queries/0/groups/0/key").asText())
        .isEqualTo("grant changing holds_lease");
    assertThat(other.get(path + "?wait=0").json().get("ungrouped").asInt()).isZero();
  }

  @Test
  void theDigestCommandLinksToThePage() {
    assertThat(cutcheck("digest", "night", "--server", cluster.url(0)).out())
        .contains("**1 failed**", "`grant changing holds_lease`")
        .contains("(" + cluster.url(0) + "/#/runs/leases/checks/suite/two_leases)");
    assertThat(cutcheck("digest", "none", "--server", cluster.url(0)).exit()).isEqualTo(2);
  }

  @Test
  void aBuildCanFailOnNewFailuresOnly() throws Exception {
    Path suite =
        Files.writeString(
            folder.resolve("limits.toml"),
            "[over]\nquery = 'possibly any(p.x > 1 or p.y > 1 for p in procs)'\n");
    assertThat(submitNight(suite, "mon", "{\"x\":2,\"y\":0}").exit()).isEqualTo(1);
    Ran same = submitNight(suite, "tue", "{\"x\":3,\"y\":0}");
    assertThat(same.exit()).as(same.err()).isZero();
    Ran other = submitNight(suite, "wed", "{\"x\":0,\"y\":2}");
    assertThat(other.exit()).isEqualTo(1);
    assertThat(other.err())
        .contains(" new, in 1 run (wed to wed): over, as in wed: an event changing y");
    assertThat(submitNight(suite, "thu", "{\"x\":0,\"y\":2}", "{\"x\":\"text\"}").exit())
        .as("an old failure does not excuse an invalid query")
        .isEqualTo(2);

    String server = "--server=" + cluster.servers();
    assertThat(cutcheck("digest", "tue", server, "--fail-on-new").exit()).isZero();
    assertThat(cutcheck("digest", "tue", server, "--fail-on-new", "--since=wed").exit())
        .isEqualTo(1);
    assertThat(cutcheck("digest", "tue", server, "--since=night").exit()).isEqualTo(2);
    assertThat(cutcheck("digest", "wed", server).out())
        .contains("Since `tue`: 1 new, 0 back, 0 ongoing, 0 gone.", "could notice: `");
  }

  private static Ran submitNight(Path suite, String batch, String... states) throws IOException {
    List<Object> words =
        new ArrayList<>(
            List.of(
                "submit",
                "--server=" + cluster.servers(),
                "--suite=" + suite,
                "--batch=" + batch,
                "--wait",
                "--fail-on-new",
                "--line=main"));
    for (int at = 0; at < states.length; at++) {
      Path run = Files.createDirectory(folder.resolve(batch + (at == 0 ? "" : at)));
      Files.writeString(run.resolve("a.jsonl"), "{\"set\":" + states[at] + "}\n{\"end\":1}\n");
      words.add(run);
    }
    return cutcheck(words.toArray());
  }

  @Test
  void submitSavesAPageWithTheDiagram() {
    assertThat(folder.resolve("night.html")).content().contains("\"diagram/leases/two_leases\"");
  }
}
