package io.cutcheck.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.cutcheck.cluster.common.WebhookSecret;
import io.cutcheck.testkit.Eventually;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Real nodes post to a receiver on loopback. */
@Execution(ExecutionMode.SAME_THREAD)
class WebhooksTest {
  private static final List<Received> TAKEN = new CopyOnWriteArrayList<>();

  @TempDir private static Path folder;
  private static TestCluster cluster;
  private static HttpServer receiver;
  private static volatile Predicate<Received> refused = _ -> false;

  private record Received(String hook, Headers headers, String body, JsonNode json) {
    String summary() {
      return json.path("type").asText() + " " + json.at("/data/batch").asText();
    }
  }

  @BeforeAll
  static void start() throws Exception {
    receiver =
        HttpServer.create(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
            0,
            "/",
            WebhooksTest::receive);
    receiver.start();
    cluster = TestCluster.up(folder.resolve("cluster"), 3);
  }

  @AfterAll
  static void stop() {
    cluster.close();
    receiver.stop(0);
  }

  @Test
  void anIssueIsAnnouncedWhenItComesAndWhenItGoes() throws Exception {
    Team team = team("pay");
    Files.writeString(
        team.suite(), "[x]\nowner = '<!channel>'\nquery = 'possibly any(p.x for p in procs)'\n");
    String secret = add(team, "all", "--prefix=pay");
    add(team, "chat", "--prefix=pay", "--format=slack", "--line=main", "--events=issue.reported");
    assertThat(team("other").night("1", "x").exit()).isEqualTo(1);
    assertThat(team.submit("pull", "x", "--base=main", "--fail-on-new").exit()).isEqualTo(1);
    assertThat(team.night("1", "xxxxxxxx").exit()).isEqualTo(1);
    assertThat(team.command("digest", "pay-1", "--fail-on-new").exit()).isEqualTo(1);
    assertThat(team.night("2", "xxxxxxxx").exit()).isZero();
    assertThat(team.night("3", "........").exit()).isZero();
    assertThat(team.night("4", "........").exit()).isZero();

    Eventually.holds("the last event", () -> summaries("all").contains("batch.ended pay-4"));
    assertThat(summaries("all"))
        .containsExactlyInAnyOrder(
            "issue.reported pay-pull",
            "issue.reported pay-1",
            "issue.gone pay-3",
            "batch.ended pay-pull",
            "batch.ended pay-1",
            "batch.ended pay-2",
            "batch.ended pay-3",
            "batch.ended pay-4");
    for (Received event : taken("all")) {
      long time = Long.parseLong(event.headers.getFirst("webhook-timestamp"));
      assertThat(event.headers.getFirst("webhook-signature"))
          .isEqualTo(
              WebhookSecret.sign(secret, event.headers.getFirst("webhook-id"), time, event.body));
    }
    assertThat(taken("all").getFirst().json.at("/data/owners/0").asText()).isEqualTo("<!channel>");
    assertThat(taken("chat"))
        .singleElement()
        .extracting(it -> it.json.get("text").asText())
        .asString()
        .contains(
            "pay-1",
            "is new, in 8 of 8 runs: x (owner: &lt;!channel&gt;)",
            "/#/suites/pay/issues/");
    assertThat(team.command("hook", "list", "--json").out())
        .contains("127.0.0.1")
        .doesNotContain(secret, "/chat");
  }

  @Test
  void aHookWithAPrefixHearsNoOtherRunsName() throws Exception {
    Team team = team("ours");
    add(team, "ours", "--prefix=ours", "--events=issue.reported");

    assertThat(team.night("1", "x", team("secret").runs("y").getFirst()).exit()).isOne();

    Eventually.holds("both issues", () -> taken("ours").size() == 2);
    assertThat(taken("ours"))
        .map(it -> it.json.at("/data/symptoms/0/run").asText().split("-")[0])
        .containsExactlyInAnyOrder("ours", "(hidden)");
  }

  @Test
  void norAnotherSuitesName() throws Exception {
    Team team = team("wary");
    add(team, "wary", "--prefix=wary");
    add(team, "wary-chat", "--prefix=wary", "--format=slack");

    team.command(
        "submit",
        team.runs("x").getFirst(),
        "--suite",
        team("secret").suite(),
        "--batch=wary-1",
        "--wait",
        "--fail-on-new");

    for (String hook : List.of("wary", "wary-chat")) {
      Eventually.holds("the issue and the end", () -> taken(hook).size() >= 2);
      assertThat(taken(hook))
          .allSatisfy(it -> assertThat(it.body).contains("wary-1").doesNotContain("secret"));
    }
  }

  @Test
  void aLinesHookHearsOfAnIssueThoughItsBatchWasFirstGatedWithoutTheLine() throws Exception {
    Team team = team("lined");
    add(team, "lined", "--prefix=lined", "--line=main", "--events=issue.reported");
    assertThat(team.submit("1", "x", "--fail-on-new").exit()).isOne();
    assertThat(team.night("1", "").exit()).isOne();
    Eventually.holds(
        "the issue", () -> summaries("lined").equals(List.of("issue.reported lined-1")));
  }

  @Test
  void aBatchThatIsDeletedAtOnceHasEndedAllTheSame() throws Exception {
    Team team = team("brief");
    add(team, "brief", "--prefix=brief");
    for (int day = 0; day < 5; day++) {
      team.submit("d" + day, ".");
      cluster.api(0).put("/v1/batches/brief-d" + day + "/checks/brief/gate", "").is(200);
      assertThat(team.command("delete", "batch", "brief-d" + day).exit()).isZero();
    }
    Eventually.holds("each end", () -> taken("brief").size() == 5);
  }

  @Test
  void aBatchEndsOnlyWithItsDeclaredSize() throws Exception {
    Team team = team("sized");
    add(team, "ends", "--prefix=sized");
    team.submit("slow", "x.", "--runs=3");
    team.submit("quick", ".", "--runs=1");
    Eventually.holds("the later batch's end", () -> !taken("ends").isEmpty());
    assertThat(summaries("ends")).containsExactly("batch.ended sized-quick");
    team.submit("slow", "!");
    Eventually.holds("the earlier batch's end", () -> taken("ends").size() == 2);
    assertThat(taken("ends").getLast().json.at("/data/text").asText())
        .contains("3 runs, 1 rejected; sized: 1 runs failed");
  }

  @Test
  void eventsOutlastADeadReceiverAndEveryNodesDeath() throws Exception {
    Team team = team("crash");
    add(team, "crash", "--prefix=crash");
    refused = event -> "crash".equals(event.hook);
    assertThat(team.night("1", "x").exit()).isEqualTo(1);
    Eventually.holds(
        "both events to wait",
        () ->
            team.command("hook", "list").out().contains("2 waiting; the last try got status 500"));
    for (int node = 0; node < 3; node++) {
      cluster.node(node).kill();
    }
    refused = event -> "issue.reported crash-1".equals(event.summary());
    for (int node = 0; node < 3; node++) {
      cluster.node(node).start();
    }
    cluster.awaitReady(0, 1, 2);
    Eventually.holds(
        "the event behind a refused one", () -> summaries("crash").contains("batch.ended crash-1"));
    refused = _ -> false;
    Eventually.holds(
        "the refused one", () -> summaries("crash").contains("issue.reported crash-1"));
    Eventually.holds(
        "an empty outbox",
        () -> team.command("hook", "list").out().contains("crash*  0 waiting\n"));
    assertThat(team.command("hook", "remove", "crash").exit()).isZero();
    assertThat(team.command("hook", "list").out()).doesNotContain("crash");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"file:///hook", "chat.example/path", "https://user:password@chat.example/"})
  void aUrlThatCannotBePostedToIsRefused(String url) {
    assertThat(team("none").command("hook", "add", "bad", "--url", url).err())
        .contains("the url must be like");
  }

  private static Team team(String name) {
    return new Team(name, folder, List.of("--server", cluster.servers()));
  }

  private static String add(Team team, String hook, String... options) {
    String url = "http://127.0.0.1:" + receiver.getAddress().getPort() + "/" + hook;
    Ran added =
        team.command(
            Stream.concat(Stream.of("hook", "add", hook, "--url", url), Stream.of(options))
                .toArray());
    assertThat(added.exit()).as(added.err()).isZero();
    return added.out().strip();
  }

  /** Without repeats, which a receiver knows by their ids. */
  private static List<Received> taken(String hook) {
    var ids = new HashSet<String>();
    return TAKEN.stream()
        .filter(it -> it.hook.equals(hook) && ids.add(it.headers.getFirst("webhook-id")))
        .toList();
  }

  private static List<String> summaries(String hook) {
    return taken(hook).stream().map(Received::summary).toList();
  }

  private static void receive(HttpExchange exchange) throws IOException {
    try (exchange) {
      String body = new String(exchange.getRequestBody().readAllBytes(), UTF_8);
      var event =
          new Received(
              exchange.getRequestURI().getPath().substring(1),
              exchange.getRequestHeaders(),
              body,
              Api.JSON.readTree(body));
      exchange.sendResponseHeaders(!refused.test(event) && TAKEN.add(event) ? 204 : 500, -1);
    }
  }
}
