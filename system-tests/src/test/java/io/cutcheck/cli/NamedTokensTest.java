package io.cutcheck.cli;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.github.luben.zstd.ZstdInputStreamNoFinalizer;
import io.cutcheck.cluster.archive.SnapshotFile;
import io.cutcheck.cluster.common.NamedToken;
import io.cutcheck.cluster.security.Role;
import io.cutcheck.cluster.security.Tls;
import io.cutcheck.trace.RunSource;
import io.cutcheck.trace.discovery.TarOfRuns;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Two teams' tokens on real nodes. */
@Execution(ExecutionMode.SAME_THREAD)
class NamedTokensTest {
  private static final List<String> ROLES = List.of("read", "write", "admin");

  @TempDir private static Path folder;
  private static TestCluster cluster;
  private static HttpClient http;
  private static Team admin;

  private record Route(String method, String path) {
    /** As docs/teams.md has it, and not as the node's own table does. */
    String role() {
      if (path.matches("/admin/.*|/v1/(tokens|hooks).*")
          || path.endsWith("/drain") && !"GET".equals(method)) {
        return "admin";
      }
      boolean reads =
          "GET".equals(method)
              ? !path.endsWith("/sources")
              : (method + " " + path).matches("POST .*/(queries|plans|rows|reports)|PUT .*/gate");
      return reads ? "read" : "write";
    }

    boolean isForTheWholeCluster() {
      return !path.matches("/v1/(runs|batches|suites|trail|cluster/position).*");
    }

    int status(String token, String foreignName) throws Exception {
      return send(
              1,
              method,
              path.replace(foreignName, "shop-1").replaceAll("\\{\\w+}", "pay-1"),
              token,
              "")
          .status();
    }
  }

  @BeforeAll
  static void start() throws Exception {
    cluster = TestCluster.secured(folder.resolve("cluster"), 3);
    http =
        HttpClient.newBuilder()
            .sslContext(Tls.trusting(cluster.credentials().authorityFile()))
            .build();
    admin = team("admin", cluster.credentials().tokenFile(Role.ADMIN));
  }

  @AfterAll
  static void stop() {
    http.close();
    cluster.close();
  }

  @Test
  void everyRouteTakesItsRole() throws Exception {
    for (String role : ROLES) {
      String token = create("any-" + role, "--role", role);
      for (Route route : routes()) {
        int status = route.status(token, "{none}");
        assertThat(status).as("%s", route).isNotIn(401, 500);
        assertThat(status == 403)
            .as("%s got %d from %s", role, status, route)
            .isEqualTo(ROLES.indexOf(role) < ROLES.indexOf(route.role()));
      }
      assertThat(send(1, "GET", "/peer/status", token, "").status()).isEqualTo(403);
    }
  }

  @Test
  void everyRouteRefusesAForeignName() throws Exception {
    String token = create("pay-routes", "--role=write", "--prefix=pay-");
    for (Route route : routes()) {
      assertThat(route.status(token, "{none}") == 403)
          .as("%s", route)
          .isEqualTo(route.isForTheWholeCluster());
      for (String name : List.of("{run}", "{batch}", "{suite}")) {
        if (route.path.contains(name)) {
          assertThat(route.status(token, name))
              .as("%s with a foreign %s", route, name)
              .isEqualTo(403);
        }
      }
      // A tar of runs is answered run by run.
      for (String parameter :
          route.path.endsWith("}/runs") ? List.of("batch") : List.of("batch", "suite")) {
        assertThat(
                new Route(route.method, route.path + "?" + parameter + "=shop-1")
                    .status(token, "{none}"))
            .as("%s with a foreign %s", route, parameter)
            .isEqualTo(403);
      }
    }
    send(1, "GET", "/v1/batches/pay-1/checks/pay-1/gate?since=shop-1", token, "").is(403);
    send(1, "GET", "/v1/batches?since=2027-01-01", token, "").is(200);
    send(1, "PUT", "/v1/runs/pay-1?from=s3://logs/shop-1", token, "").is(403);
    send(1, "POST", "/v1/suites/pay-1/reports", token, "{\"runs\": [\"pay-1\", \"shop-1\"]}")
        .is(403);
  }

  @Test
  void aSuitesIssuesNameNothingForeign() throws Exception {
    String token = create("mine-ci", "--role=write", "--prefix=mine");
    Team mine = team("mine", folder.resolve("mine-ci"));
    Team wide = team("secret", cluster.credentials().tokenFile(Role.WRITE));
    var words =
        new ArrayList<Object>(List.of("submit", "--suite", mine.suite(), "--batch=secret-mon"));
    words.addAll(List.of("--wait", "--fail-on-new", "--line=main"));
    words.addAll(wide.runs("xy"));
    assertThat(wide.command(words.toArray()).exit()).isOne();
    assertThat(mine.night("tue", "x.").exit()).as("the line excuses, whoever asks").isZero();

    String issues = "/v1/suites/mine/issues";
    String issue = issues + "/" + read(issues, token).at("/issues/0/id").asText();
    String check = "/v1/batches/mine-tue/checks/mine/";
    for (String path :
        List.of(
            issues,
            issue,
            issue + "/origin",
            check + "digest",
            check + "digest.md",
            check + "results",
            check + "gate")) {
      assertThat(send(0, "GET", path, token, "").is(200).text())
          .as(path)
          .contains("mine-tue")
          .doesNotContain("secret");
    }
    assertThat(mine.command("digest", "mine-tue", "--fail-on-new").out())
        .contains("mine-tue")
        .doesNotContain("secret");
    assertThat(wide.command("digest", "mine-tue").out()).contains("secret-mon");
  }

  @Test
  void foreignRunsInATeamsBatchCountButAreNotNamed() throws Exception {
    String token = create("ours-ci", "--role=write", "--prefix=ours");
    Team ours = team("ours", folder.resolve("ours-ci"));
    Path wide = cluster.credentials().tokenFile(Role.WRITE);
    List<Path> foreign = team("secret", wide).runs("x.!");
    assertThat(ours.submit("1", ".", "--runs=9").exit()).isZero();
    team("ours", wide).submit("1", "", foreign.toArray());
    Files.writeString(foreign.get(1).resolve("a.jsonl"), "{\"end\":0}\n");
    assertThat(team("ours", wide).submit("1", "", foreign.get(1)).exit()).isEqualTo(2);

    String issues = "/v1/suites/ours/issues";
    String issue = issues + "/" + read(issues, token).at("/issues/0/id").asText();
    var paths = new ArrayList<>(List.of(issues, issue, issue + "/origin", "/v1/batches/ours-1"));
    Stream.of("", "/digest", "/digest.md", "/gate?line=ours")
        .forEach(view -> paths.add("/v1/batches/ours-1/checks/ours" + view));
    for (String path : paths) {
      assertThat(send(0, "GET", path, token, "").is(200).text())
          .as(path)
          .contains("(hidden)")
          .doesNotContain("secret");
    }
    assertThat(send(0, "GET", "/v1/batches/ours-1/verdicts", token, "").is(403).text())
        .doesNotContain("secret");
    String digest = "/v1/batches/ours-1/checks/ours/digest";
    JsonNode whole = read(digest, cluster.credentials().token(Role.READ));
    for (String field : List.of("gate", "short", "runs", "failed")) {
      assertThat(read(digest, token).get(field)).isEqualTo(whole.get(field));
    }
    assertThat(ours.submit("1", "").exit()).isOne();
  }

  @Test
  void noRouteNamesOrChangesWhatOthersHaveAddedToATeamsRunAndBatch() throws Exception {
    String token = create("mixed-ci", "--role=write", "--prefix=mixed");
    Path wide = cluster.credentials().tokenFile(Role.WRITE);
    Team mixed = team("mixed", wide);
    Team secret = team("secret", wide);
    Path own = mixed.runs("x").getFirst();
    Path foreign = secret.runs("x").getFirst();
    mixed.submit("1", "", own, foreign);
    secret.submit("shared", "", own);
    secret.command("submit", "--wait", "--batch=mixed-1", "--suite", secret.suite());
    String issue = Team.issueOf(mixed.night("1", ""));
    String reader = cluster.credentials().token(Role.READ);

    for (String command : List.of("digest", "export")) {
      Ran ofAllSuites = team("mixed", folder.resolve("mixed-ci")).command(command, "mixed-1");
      assertThat(ofAllSuites.exit()).as(command).isEqualTo(2);
      assertThat(ofAllSuites.err()).contains("give --suite").doesNotContain("secret");
    }

    Path asked =
        Files.writeString(
            folder.resolve("secret.asked-baud1n8rinqr.toml"), "[query]\nquery = 'possibly true'");
    secret.command("submit", "--wait", "--batch=mixed-1", "--suite", asked);
    assertThat(read("/v1/batches/mixed-1", token).get("suites"))
        .map(JsonNode::asText)
        .containsExactlyInAnyOrder("mixed", "(hidden)");

    // Deletions come last.
    List<String> order = List.of("GET", "POST", "PUT", "DELETE");
    for (Route route :
        routes().stream().sorted(Comparator.comparing(it -> order.indexOf(it.method))).toList()) {
      String path =
          route
              .path
              .replace("{run}", own.getFileName().toString())
              .replace("{batch}", "mixed-1")
              .replace("{suite}", "mixed")
              .replace("{issue}", issue)
              .replaceAll("\\{\\w+}", "x");
      assertThat(send(0, route.method, path + "?details=true", token, "").text())
          .as("%s", route)
          .doesNotContain("secret");
    }

    assertThat(
            team("mixed", folder.resolve("mixed-ci")).command("delete", "batch", "mixed-1").exit())
        .isZero();
    assertThat(read("/v1/runs/" + foreign.getFileName(), reader).get("checks")).hasSize(3);
    assertThat(read("/v1/runs/" + foreign.getFileName(), reader).get("batches")).isEmpty();
  }

  @Test
  void aTarOfRunsIsNotCheckedAgainstAForeignSuite() throws Exception {
    String token = create("own-tar", "--role=write", "--prefix=own");
    var tar = new ByteArrayOutputStream();
    TarOfRuns.write(List.of(RunSource.ofLogs("own-1", Map.of("a.jsonl", "{}"))), tar);
    send(
            0,
            "PUT",
            "/v1/suites/theirs",
            cluster.credentials().token(Role.WRITE),
            "[q]\nquery = 'possibly true'")
        .is(201);
    JsonNode answer =
        send(0, "POST", "/v1/batches/own/runs?suite=theirs", token, tar.toString(ISO_8859_1))
            .is(200)
            .json();
    assertThat(answer.at("/runs/0/status").asInt()).isEqualTo(403);
    send(0, "GET", "/v1/runs/own-1", token, "").is(404);
  }

  @Test
  void aTeamSeesItsOwnAndTheTrailSaysWho() throws Exception {
    var teams = new ArrayList<Team>();
    for (String name : List.of("blue", "green", "red")) {
      create(name + "-ci", "--role=write", "--prefix", name);
      teams.add(team(name, folder.resolve(name + "-ci")));
      Ran night = teams.getLast().night("1", "x.");
      assertThat(night.exit()).as(night.err()).isEqualTo(1);
      assertThat(teams.getLast().command("issues", name, "--mute", Team.issueOf(night)).exit())
          .isZero();
    }
    assertThat(teams.getFirst().command("delete", "batch", "red-1").err())
        .contains("begin with blue");
    Ran rows = teams.getFirst().command("select", "true for p in procs", "--batch", "blue-1");
    assertThat(rows.exit()).as(rows.err()).isZero();
    assertThat(rows.out()).contains("\"blue-");

    String reader = create("two-teams", "--role=read", "--prefix=red", "--prefix=blue");
    assertThat(read("/v1/batches", reader).findValuesAsText("name"))
        .containsExactly("red-1", "blue-1");
    assertThat(read("/v1/suites", reader).get("suites"))
        .map(JsonNode::asText)
        .containsExactly("blue", "red");
    assertThat(read("/v1/runs", reader).get("runs"))
        .map(run -> run.asText().split("-")[0])
        .containsExactly("blue", "blue", "red", "red");
    assertThat(read("/v1/runs?prefix=g", reader).get("count").asInt()).isZero();
    assertThat(read("/v1/trail", reader).findValuesAsText("actor"))
        .contains("blue-ci", "red-ci")
        .doesNotContain("green-ci");

    assertThat(teams.getLast().command("delete", "batch", "red-1").exit()).isZero();
    assertThat(admin.command("trail", "--prefix=red").out())
        .containsPattern(
            "\\d{4}-.*Z +admin.token +create token red-ci\n"
                + "(.*\n"
                + ")*.* red-ci +mute issue red/.*\n"
                + ".* red-ci +delete batch red-1");
  }

  @ParameterizedTest
  @ValueSource(strings = {".", "...."})
  void aBatchDoesNotPassWithoutRunsThatItsTokenMayNotName(String runs) throws Exception {
    String name = "lone" + runs.length();
    create(name, "--role=write", "--prefix", name);
    Team team = team(name, folder.resolve(name));
    assertThat(team.submit("1", ".").exit()).isZero();
    List<Path> misnamed = admin.runs(runs);
    Ran refused = team.submit("1", "", misnamed.toArray());
    assertThat(refused.out()).contains("--run-prefix");
    assertThat(refused.exit()).as(refused.err()).isEqualTo(2);
    assertThat(team.command("digest", name + "-1", "--fail-on-new").exit()).isEqualTo(2);
    assertThat(
            read("/v1/runs?prefix=admin", cluster.credentials().token(Role.READ))
                .get("count")
                .asInt())
        .isZero();

    Ran renamed =
        team.submit(
            "1",
            "",
            Stream.concat(misnamed.stream(), Stream.of("--run-prefix", name + "-", "--fail-on-new"))
                .toArray());
    assertThat(renamed.exit()).as(renamed.err()).isZero();
  }

  @Test
  void aRevokedTokenOpensNothingOnAnyNodeAndNoneIsEverStored() throws Exception {
    String token = create("brief", "--role=read");
    for (int node = 0; node < 3; node++) {
      send(node, "GET", "/v1/suites", token, "").is(200);
    }
    assertThat(admin.command("token", "create", "brief", "--role=write").exit()).isEqualTo(2);
    assertThat(admin.command("token", "list").out()).containsPattern("brief +read +\\*");
    byte[] backup = send(0, "GET", "/v1/cluster/backup", token, "").is(200).bytes();
    var rows = new ByteArrayOutputStream();
    SnapshotFile.read(
        new ByteArrayInputStream(backup),
        (_, in) -> new ZstdInputStreamNoFinalizer(in).transferTo(rows));
    assertThat(rows.toString(ISO_8859_1))
        .contains("create token")
        .doesNotContain(NamedToken.sha256(token));

    assertThat(admin.command("token", "revoke", "brief").exit()).isZero();
    for (int node = 0; node < 3; node++) {
      send(node, "GET", "/v1/suites", token, "").is(401);
      assertThat(cluster.node(node).log()).doesNotContain(token);
    }
    assertThat(admin.command("token", "revoke", "breif").err()).contains("there is no token breif");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "'role': 'peer'",
        "'role': 'admin', 'prefixes': ['a']",
        "'role': 'read', 'prefix': 'a'",
        "'role': 'read', 'prefixes': []",
        "'role': 'read', 'prefixes': ['']"
      })
  void aTokenThatMightAllowMoreThanWasMeantIsRefused(String fields) throws Exception {
    String body = "{'sha256': '%s', %s}".formatted("0".repeat(64), fields).replace('\'', '"');
    send(0, "PUT", "/v1/tokens/wide", cluster.credentials().token(Role.ADMIN), body).is(400);
  }

  private static List<Route> routes() throws Exception {
    var routes = new ArrayList<Route>();
    for (var path : read("/openapi.json", "none").get("paths").properties()) {
      if (!path.getKey().matches("/|/page/.*|/healthz|/readyz|/openapi.json")) {
        path.getValue()
            .fieldNames()
            .forEachRemaining(
                it -> routes.add(new Route(it.toUpperCase(Locale.ROOT), path.getKey())));
      }
    }
    assertThat(routes).hasSizeGreaterThan(60);
    return routes;
  }

  /** Also leaves it in a file of its name. */
  private static String create(String name, String... options) throws IOException {
    Ran made =
        admin.command(
            Stream.concat(Stream.of("token", "create", name), Stream.of(options)).toArray());
    assertThat(made.exit()).as(made.err()).isZero();
    Files.writeString(folder.resolve(name), made.out());
    return made.out().strip();
  }

  private static Team team(String name, Path token) throws IOException {
    String authority = "--cacert=" + cluster.credentials().authorityFile();
    return new Team(
        name, folder, List.of("--server=" + cluster.servers(), authority, "--token-file=" + token));
  }

  private static JsonNode read(String path, String token) throws Exception {
    return send(2, "GET", path, token, "").is(200).json();
  }

  private static Api.Answer send(int node, String method, String path, String token, String body)
      throws Exception {
    var request = cluster.api(node).request(path).method(method, BodyPublishers.ofString(body));
    request.header("Authorization", "Bearer " + token);
    var answer = new Api.Answer(http.send(request.build(), BodyHandlers.ofByteArray()));
    if (answer.status() != 428) {
      return answer;
    }
    request.header("Cutcheck-Sent-At", answer.header("Cutcheck-Position"));
    return new Api.Answer(http.send(request.build(), BodyHandlers.ofByteArray()));
  }
}
