package io.cutcheck.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.testkit.Eventually;
import java.io.IOException;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * What a job that runs every night needs: recurring names, edited suites, tags, pins and tidying.
 */
@Execution(ExecutionMode.CONCURRENT)
class NightlyHabitsTest {
  private static final String YES = "[q]\nquery = 'possibly true'\nexpect = 'held'\n";
  private static final String NO = "[q]\nquery = 'possibly false'\n";

  @TempDir private static Path folder;
  private static TestCluster cluster;
  private static Api a;
  private static Api b;

  @BeforeAll
  static void up() throws Exception {
    cluster = TestCluster.up(folder.resolve("cluster"), 3);
    a = cluster.api(0);
    b = cluster.api(1);
    Files.writeString(folder.resolve("plain.toml"), YES);
  }

  @AfterAll
  static void down() {
    cluster.close();
  }

  @Test
  void tonightsRunDoesNotCollideWithLastNights() throws Exception {
    Path monday = run("monday/seed-2", 1, "");
    Path tuesday = run("tuesday/seed-2", 2, "");
    assertThat(submit(monday, "--batch=mon").out()).startsWith("seed-2: ");
    for (int again = 0; again < 2; again++) {
      assertThat(submit(tuesday, "--batch=tue").out()).startsWith("seed-2@tue: ");
    }
    assertThat(submit(monday, "--batch=mon-again").out()).startsWith("seed-2: ");

    assertThat(names("runs", "--batch=tue")).containsExactly("seed-2@tue");
    assertThat(submit(tuesday, "--batch=mon").err()).contains("other logs");
    assertThat(submit(tuesday).exit()).isEqualTo(2);
  }

  @Test
  void anEditedSuiteKeepsItsVersionsAndTheirReports() throws Exception {
    byte[] tar = Sample.of(folder, "edited", 1).bytes();
    a.put("/v1/suites/edited", YES).is(201);
    b.put("/v1/runs/old?suite=edited&batch=old", tar).is(201);
    assertThat(a.post("/v1/suites/edited/versions", NO).is(201).json().get("suite").asText())
        .isEqualTo("edited@v2");
    b.post("/v1/suites/edited/versions", NO).is(200);
    b.put("/v1/suites/edited", YES).is(409);
    b.put("/v1/runs/new?suite=edited", tar).is(201);

    assertThat(status("old/checks/edited")).isEqualTo("held");
    assertThat(status("new/checks/edited")).isEqualTo("never_held");
    assertThat(b.get("/v1/batches/old/checks/edited").json().get("suite").asText())
        .isEqualTo("edited@v1");
    a.put("/v1/batches/old/checks/edited@v2", "").is(202);
    assertThat(status("old/checks/edited")).isEqualTo("never_held");
    assertThat(status("old/checks/edited@v1")).isEqualTo("held");
    assertThat(b.get("/v1/suites/edited@v1").text()).isEqualTo(YES);
    assertThat(b.get("/v1/runs/old").json().findValuesAsText("suite"))
        .containsExactly("edited@v1", "edited@v2");
    assertThat(cutcheck("list", "suites", "--prefix=edit").out()).isEqualTo("edited\tv2\n");

    cutcheck("delete", "suite", "edited");
    assertThat(names("suites", "--prefix=edit")).isEmpty();
    b.get("/v1/suites/edited").is(404);
    b.put("/v1/runs/new/checks/edited", "").is(404);
    assertThat(status("new/checks/edited")).isEqualTo("never_held");
    a.put("/v1/suites/edited", YES).is(201);
    assertThat(b.get("/v1/suites/edited/versions").json().get("versions"))
        .hasToString("[\"edited@v4\",\"edited@v2\",\"edited@v1\"]");
  }

  @Test
  void submitChecksItsOwnFileAndLeavesTheBareNameAlone() throws Exception {
    byte[] tar = Sample.of(folder, "shared", 1).bytes();
    a.put("/v1/suites/shared", YES).is(201);
    b.put("/v1/runs/shared-1?suite=shared&batch=shared", tar).is(201);

    Path theirs = Files.writeString(folder.resolve("shared.toml"), NO);
    Ran submitted =
        cutcheck(
            "submit",
            run("stranger", 1, "").toString(),
            "--suite=" + theirs,
            "--batch=shared",
            "--wait");
    assertThat(submitted.out()).contains("never");
    assertThat(status("stranger/checks/shared")).isEqualTo("never_held");
    assertThat(a.put("/v1/suites/shared@v9", NO).is(409).json().get("detail").toString())
        .contains("not a stored version", "POST to /v1/suites/shared/versions");
    a.put("/v1/suites/shared@draft-000000000000", NO).is(409);

    b.put("/v1/suites/shared", YES).is(200);
    b.put("/v1/runs/shared-2?suite=shared", tar).is(201);
    assertThat(status("shared-2/checks/shared")).isEqualTo("held");
    assertThat(b.get("/v1/batches/shared/checks/shared").json().get("unchecked"))
        .hasToString("[\"stranger\"]");
  }

  @ParameterizedTest
  @CsvSource({"tuned, --param=cap=9", "narrowed, --only=loose"})
  void anAlteredSuiteNeverTakesAFreeName(String name, String alteration) throws Exception {
    String text =
        """
        [params]
        cap = 0
        [strict]
        query = 'possibly any(p.x > cap for p in procs)'
        [loose]
        query = 'possibly false'
        """;
    Path file = Files.writeString(folder.resolve(name + ".toml"), text);
    String trial = run(name + "-trial", 1, "").toString();
    assertThat(cutcheck("submit", trial, "--suite=" + file, alteration, "--wait").exit()).isZero();
    assertThat(status(name + "-trial/checks/" + name)).isEqualTo("never_held");

    b.get("/v1/suites/" + name).is(404);
    b.put("/v1/suites/" + name, text).is(201);
    b.put("/v1/runs/%s-trial/checks/%s".formatted(name, name), "").is(202);
    assertThat(status(name + "-trial/checks/" + name)).isEqualTo("held");
  }

  @Test
  void withinABatchABareNameKeepsItsFirstVersion() throws Exception {
    byte[] tar = Sample.of(folder, "bound", 1).bytes();
    a.put("/v1/suites/bound", YES).is(201);
    b.put("/v1/runs/bound-1?suite=bound&batch=bound", tar).is(201);
    a.post("/v1/suites/bound/versions", NO).is(201);
    a.put("/v1/runs/bound-2?suite=bound&batch=bound", tar).is(201);
    a.put("/v1/runs/bound-3?batch=bound", tar).is(201);
    a.put("/v1/batches/bound/checks/bound", "").is(202);

    assertThat(status("bound-2/checks/bound")).isEqualTo("held");
    assertThat(status("bound-3/checks/bound")).isEqualTo("held");
    a.put("/v1/batches/bound/checks/bound@v2", "").is(202);
    assertThat(b.get("/v1/batches/bound/checks/bound").json().get("suite").asText())
        .isEqualTo("bound@v1");

    cutcheck("delete", "batch", "bound");
    b.put("/v1/runs/bound-4?suite=bound&batch=bound", tar).is(201);
    assertThat(status("bound-4/checks/bound")).isEqualTo("never_held");
  }

  @Test
  void tagsComeFromTheManifestAndTheUpload() throws Exception {
    submit(run("tagged-1", 1, "\"tags\":{\"seed\":1,\"commit\":\"old\"},"), "--tag=commit=a b&c");
    submit(run("tagged-2", 1, "\"tags\":{\"seed\":2},"), "--tag=commit=a b&c");
    submit(folder.resolve("tagged-2"), "--tag=flaky=true");

    assertThat(b.get("/v1/runs/tagged-1").json().get("tags"))
        .hasToString("{\"commit\":\"a b&c\",\"seed\":\"1\"}");
    assertThat(names("runs", "--tag=commit=a b&c")).containsExactly("tagged-1", "tagged-2");
    assertThat(names("runs", "--tag=flaky=true", "--tag=seed=2")).containsExactly("tagged-2");
    submit(run("tagged-2", 1, "\"tags\":{\"seed\":2,\"ticket\":7},"));
    assertThat(names("runs", "--tag=ticket=7", "--tag=flaky=true")).containsExactly("tagged-2");
    submit(run("tagged-1", 1, "\"tags\":{\"commit\":\"old\"},"));
    assertThat(names("runs", "--tag=commit=a b&c")).containsExactly("tagged-1", "tagged-2");
    assertThat(submit(run("tagged-3", 1, "\"tags\":{\"seed\":[]},")).out()).contains("malformed");
    a.put("/v1/runs/tagged-4?tag=seed", "").is(400);
    a.put("/v1/runs/tagged-4?tag=seed=" + "9".repeat(2000), "").is(400);
  }

  @Test
  void aDeletedBatchTakesOnlyTheRunsThatNobodyElseWants() throws Exception {
    for (String run : List.of("tidy-alone", "tidy-shared", "tidy-pinned")) {
      submit(run(run, 1, ""), "--batch=tidy-1");
    }
    a.put("/v1/runs/tidy-broken?batch=tidy-1", "no tar").is(422);
    submit(folder.resolve("tidy-shared"), "--batch=tidy-2");
    cutcheck("pin", "tidy-pinned");
    assertThat(names("runs", "--pinned", "--prefix=tidy")).containsExactly("tidy-pinned");
    assertThat(names("batches", "--prefix=tidy", "--since=2000-01-01"))
        .containsExactly("tidy-2", "tidy-1");
    assertThat(names("batches", "--before=2000-01-01")).isEmpty();

    assertThat(cutcheck("delete", "batch", "tidy-1").out())
        .contains("deleted 1 run; kept 1 in other batches, and 1 pinned");
    assertThat(names("runs", "--batch=tidy-1")).containsExactly("tidy-pinned");
    assertThat(names("runs", "--prefix=tidy")).containsExactly("tidy-pinned", "tidy-shared");
    cutcheck("pin", "--remove", "tidy-pinned");
    cutcheck("delete", "batches", "tidy-1", "tidy-2", "tidy-2");
    assertThat(names("runs", "--prefix=tidy")).isEmpty();
    assertThat(names("batches", "--prefix=tidy")).isEmpty();
    assertThat(b.get("/v1/cluster").json().get("set_aside").asInt()).isZero();
  }

  @Test
  void aPinnedRunOutlastsTheRetentionTime() throws Exception {
    try (var brief = TestCluster.up(folder.resolve("brief"), 1, "--retention", "5s")) {
      Api api = brief.api(0);
      Sample pinned = Sample.of(folder, "pinned", 1).upload(api);
      api.put("/v1/runs/pinned/pin", "").is(204);
      Sample.of(folder, "later", 1).upload(api);
      Eventually.holds("the later run to expire", () -> api.get("/v1/runs/later").status() == 404);
      pinned.assertIntact(api);

      api.send("DELETE", "/v1/runs/pinned/pin", BodyPublishers.noBody()).is(204);
      Eventually.holds("it to expire", () -> api.get("/v1/runs/pinned").status() == 404);
    }
  }

  @Test
  void aNightIsNotPassedByAskingAgainOnceItsFailureHasExpired() throws Exception {
    Path suite =
        Files.writeString(
            folder.resolve("aged.toml"), "[one]\nquery = 'possibly any(p.x == 1 for p in procs)'");
    Path good = run("aged/good", 0, "");
    try (var brief = TestCluster.up(folder.resolve("aged-cluster"), 1)) {
      Api api = brief.api(0);
      String server = "--server=" + brief.servers();
      assertThat(Ran.cutcheck("submit", good, "--suite", suite, server).exit()).isZero();
      api.put("/v1/runs/good/pin", "").is(204);
      Ran.cutcheck("submit", good, "--suite", suite, server, "--batch=aged");
      Object[] ask = {"submit", "--suite", suite, server, "--batch=aged", "--wait"};
      assertThat(Ran.cutcheck(ask).exit()).isZero();

      Ran.cutcheck("submit", run("aged/bad", 1, ""), "--suite", suite, server, "--batch=aged");
      api.persist("/v1/runs/bad/checks/aged?wait=100").is(200);
      brief.expire(
          "--retention=5s", "the failure to expire", () -> api.get("/v1/runs/bad").status() == 404);

      Ran again = Ran.cutcheck(ask);
      // It keeps its statuses in the batch.
      assertThat(again.exit()).as(again.err()).isOne();
      assertThat(again.err()).contains("have expired");
    }
  }

  private static Path run(String path, int value, String manifestKeys) throws IOException {
    Path run = Files.createDirectories(folder.resolve(path));
    Files.writeString(run.resolve("n1.jsonl"), "{\"set\":{\"x\":" + value + "}}\n");
    Files.writeString(
        run.resolve("manifest.json"), "{" + manifestKeys + "\"processes\":{\"n1\":1}}");
    return run;
  }

  private static Ran submit(Path run, String... flags) {
    var words =
        Stream.of(
            "submit",
            run,
            "--suite",
            folder.resolve("plain.toml"),
            "--wait",
            "--server",
            cluster.servers());
    return Ran.cutcheck(Stream.concat(words, Stream.of(flags)).toArray());
  }

  private static Ran cutcheck(String... words) {
    Ran ran =
        Ran.cutcheck(
            Stream.concat(Stream.of(words), Stream.of("--server", cluster.servers())).toArray());
    assertThat(ran.exit()).as(ran.err()).isZero();
    return ran;
  }

  private static List<String> names(String... words) {
    String[] command = Stream.concat(Stream.of("list"), Stream.of(words)).toArray(String[]::new);
    return cutcheck(command).out().lines().map(line -> line.split("\t")[0]).toList();
  }

  private static String status(String check) throws Exception {
    return b.get("/v1/runs/" + check + "?wait=100")
        .is(200)
        .json()
        .at("/verdicts/0/status")
        .asText();
  }
}
