package io.cutcheck.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.cutcheck.cluster.common.Sha256;
import io.cutcheck.testkit.Eventually;
import io.cutcheck.trace.RunSource;
import io.cutcheck.trace.Traces;
import io.cutcheck.trace.discovery.TarOfRuns;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.Socket;
import java.net.SocketException;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/**
 * Each call that writes is sent to a paused node, repeated at another, and then taken back. When
 * the node goes on, the first call must change nothing. Where neither its position nor a closed
 * connection gives it away, it may add, and no more.
 */
@Execution(ExecutionMode.SAME_THREAD)
class LateCallsTest {
  private static final int PAUSED = 3;
  private static final String LATE = "if you still mean it";
  private static final String DRAIN = "/v1/cluster/drain";
  private static final String RESIDUE = "(sum(p.x for p in procs) % 1000000007)";
  private static final String ENDLESS = "possibly " + RESIDUE + " * " + RESIDUE + " % 4 == 3";
  private static final String QUERY =
      "{\"query\": \"" + ENDLESS + "\", \"budget\": 1000000000000000}";
  private static final String ONE = "[q]\nquery = 'possibly true'\n";
  private static final String OTHER = "[q]\nquery = 'possibly false'\n";

  @TempDir private static Path folder;
  private static TestCluster cluster;
  private static byte[] logs;

  private record Call(String method, String path, byte[] body) {
    JsonNode make() {
      Api.Answer answer = cluster.api(0).persist(method, path, body);
      assertThat(answer.status()).as("%s %s: %s", method, path, answer.text()).isBetween(200, 204);
      return answer.json();
    }

    String location() {
      return cluster.api(0).persist(method, path, body).header("Location");
    }
  }

  /**
   * @param route as {@code /openapi.json} has it
   * @param observed a path whose answer shows whether the late call has undone the later one
   * @param afterwards what is sent after the later call, before the late one arrives
   */
  private record Case(
      String route,
      Call late,
      Call later,
      String observed,
      boolean isRepeated,
      List<Call> afterwards) {
    Case(String route, Call late, Call later, String observed, boolean isRepeated) {
      this(route, late, later, observed, isRepeated, List.of());
    }

    Case(String route, Call late, Call later, String observed) {
      this(route, late, later, observed, true);
    }

    JsonNode moveOn() {
      if (isRepeated) {
        late.make();
      }
      JsonNode answer = later.make();
      afterwards.forEach(Call::make);
      return answer;
    }

    /** Whether the late call would, once the later one is done. */
    boolean removesOrReplaces() {
      return "DELETE".equals(late.method())
          || route.matches(".*/(versions|mute|merge|resolve|\\{token}|\\{hook})")
          || late.path().endsWith("-size");
    }

    Case andThen(Call call) {
      return new Case(route, late, later, observed, isRepeated, List.of(call));
    }
  }

  /** What makes a call late. */
  private enum Delay {
    PAUSE_AND_CLOSE,
    /** The call states its position. */
    PAUSE,
    /** The call states none, so it is one that removes or replaces. */
    PAUSE_OF_A_PLAIN_CALL,
    /** The same, though the node never stands still. */
    NETWORK_OF_A_PLAIN_CALL,
    /** The node never stands still, and sees no close. */
    NETWORK
  }

  @BeforeAll
  static void start() throws Exception {
    cluster = TestCluster.up(folder.resolve("cluster"), 4, "--cores", "1");
    logs = smallLogsWithManyCuts();
    put("/v1/suites/endless", "[q]\nquery = '%s'\nbudget = 1000000000000000".formatted(ENDLESS))
        .make();
  }

  @AfterAll
  static void stop() {
    cluster.close();
  }

  @Test
  void aCallWhoseClientHasClosedItsConnectionUndoesNothing() throws Exception {
    playAll("closed", Delay.PAUSE_AND_CLOSE);
  }

  @Test
  void aCallWhoseClientIsCutOffUndoesNothing() throws Exception {
    playAll("open", Delay.PAUSE);
  }

  @Test
  void aCallThatIsHeldBackOnItsWayUndoesNothingIfItSaysWhenItWasSent() throws Exception {
    playAll("held", Delay.NETWORK);
  }

  @Test
  void aPlainCallWhoseClientIsCutOffRemovesAndReplacesNothing() throws Exception {
    playAll("cut", Delay.PAUSE_OF_A_PLAIN_CALL);
  }

  @Test
  void norDoesOneThatIsHeldBackOnItsWay() throws Exception {
    playAll("proxied", Delay.NETWORK_OF_A_PLAIN_CALL);
  }

  @Test
  void aPlainCallThatIsHeldBackAfterItsClientHasConnectedUndoesNothing() throws Exception {
    String run = stored("connected", "");
    try (var socket = new Socket(cluster.url(0).getHost(), cluster.url(0).getPort())) {
      socket.setSoTimeout(120_000);
      try (Socket next = begin(0, get("/healthz"), false)) {
        next.getInputStream().readAllBytes(); // So the node has accepted the one before it.
      }
      delete(at(run)).make();
      Thread.sleep(1500); // The client's patience.
      stored(run, "");
      String late = "DELETE %s HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\n\r\n";
      socket.getOutputStream().write(late.formatted(at(run)).getBytes(UTF_8));
      awaitEnd(socket);
    }
    cluster.api(0).persist(at(run)).is(200);
  }

  /** Each call is served at once, or else with the position of its 428, whatever came before. */
  @Test
  void aPlainCallGets428IfAndOnlyIfItRemovesOrReplaces() {
    var round = new AtomicInteger();
    Eventually.holds(
        "a round without a 503, as from a node that has lost its session",
        () -> {
          String name = "plain" + round.incrementAndGet();
          Call upload = upload(name, "suite=endless&batch=" + name);
          Call ask = put(at(name) + "/checks/endless", "");
          Call pin = put(at(name) + "/pin", "");
          String suite = "/v1/suites/" + name;
          String batch = "/v1/batches/" + name;
          Call askAll = put(batch + "/checks/endless", "");
          return add(delete(at(name)), delete(batch), delete(suite))
              && add(post(suite + "/versions", ONE), post(suite + "/versions", ONE))
              && add(post(suite + "/drafts", OTHER))
              && replace(post(suite + "/versions", OTHER), suite)
              && replace(delete(suite), suite)
              && add(put(suite, ONE), upload, upload)
              && replace(delete(at(name)), at(name))
              && add(upload, delete(pin.path()), pin, pin)
              && replace(delete(pin.path()), at(name))
              && add(delete(pin.path()), pin, ask)
              && replace(delete(ask.path()), at(name))
              && add(delete(ask.path()), ask, askAll)
              && replace(delete(askAll.path()), at(name))
              && add(askAll, upload(name, "tag=k=1"), upload(name, "tag=k=2"))
              && add(put(batch, "{\"runs\": 1}"), put(batch, "{\"runs\": 1, \"line\": \"l\"}"))
              && replace(put(batch, "{\"runs\": 2}"), batch)
              && replace(delete(pin.path()), at(name))
              && replace(delete(batch), batch)
              && add(delete(batch), put(batch, "{\"runs\": 3}"));
        });
  }

  private static boolean add(Call... calls) throws Exception {
    for (Call call : calls) {
      Api.Answer answer = cluster.api(1).sendOnce(request(call));
      if (answer.status() == 503) {
        return false;
      }
      assertThat(answer.status()).as("%s: %s", call, answer.text()).isBetween(200, 204);
    }
    return true;
  }

  private static boolean replace(Call call, String observed) throws Exception {
    var cases = List.of(new Case("", call, call, observed));
    Map<String, String> before = observe(cases);
    Api.Answer refusal = cluster.api(1).sendOnce(request(call));
    if (refusal.status() == 503) {
      return false;
    }
    String position = refusal.is(428).header("Cutcheck-Position");
    assertThat(refusal.text()).contains("Cutcheck-Sent-At: " + position);
    assertThat(observe(cases)).isEqualTo(before);
    Api.Answer answer = cluster.api(1).sendOnce(request(call).header("Cutcheck-Sent-At", position));
    assertThat(answer.status()).as("%s: %s", call, answer.text()).isIn(200, 201, 204, 503);
    return answer.status() != 503;
  }

  private static HttpRequest.Builder request(Call call) {
    return cluster
        .api(1)
        .request(call.path())
        .method(call.method(), BodyPublishers.ofByteArray(call.body()));
  }

  @Test
  void aCallThatSaysWhenItWasSentIsNotRefusedByANodeThatHasJustStoodStill() throws Exception {
    String run = stored("prompt", "");
    String beforeThePin = sentNow();
    cluster.awaitReady(PAUSED);
    Socket socket;
    cluster.node(PAUSED).pause();
    try {
      Thread.sleep(500);
      put(at(run) + "/pin", "").make();
      socket = begin(PAUSED, delete(at(run) + "/pin"), sentNow(), true);
    } finally {
      cluster.node(PAUSED).resume();
    }
    try (socket) {
      // It may have lost its session, which is another reason.
      assertThat(socket.getInputStream().readAllBytes()).asString(UTF_8).doesNotContain(LATE);
    }
    cluster.awaitReady(PAUSED);

    put(at(run) + "/pin", "").make();
    try (Socket late = begin(0, delete(at(run) + "/pin"), beforeThePin, true)) {
      assertThat(late.getInputStream().readAllBytes()).asString(UTF_8).contains(" 503 ", LATE);
    }
  }

  @Test
  void anUploadThatIsUnderWayYieldsToTheDeletionOfItsNameOrBatch() throws Exception {
    upload("shared", "batch=other").make();
    Map<String, String> deletions =
        Map.of("name", "/v1/runs/name", "new", "/v1/batches/new", "shared", "/v1/batches/shared");
    for (String run : deletions.keySet()) {
      try (Socket socket = begin(0, upload(run, "batch=" + run), true)) {
        assertThat(socket.getInputStream().readNBytes(25)).asString(UTF_8).contains(" 100 ");
        delete(deletions.get(run)).make();
        socket.getOutputStream().write(logs);
        assertThat(socket.getInputStream().readAllBytes()).asString(UTF_8).contains(" 503 ");
      }
      cluster.api(0).persist(deletions.get(run)).is(404);
    }

    assertThat(Ran.cutcheck("cluster", "rebuild", "--server", cluster.servers()).exit()).isZero();
    cluster.api(0).persist(at("name")).is(404);
    cluster.api(0).persist(at("new")).is(404);
  }

  @Test
  void anUploadThatIsUnderWayBindsNoNameInADeletedBatch() throws Exception {
    put("/v1/suites/bound", ONE).make();
    Call upload = upload("bound", "suite=bound&batch=bound");
    try (Socket socket = begin(0, upload, true)) {
      assertThat(socket.getInputStream().readNBytes(25)).asString(UTF_8).contains(" 100 ");
      delete("/v1/batches/bound").make();
      socket.getOutputStream().write(logs);
      assertThat(socket.getInputStream().readAllBytes()).asString(UTF_8).contains(" 503 ");
    }
    post("/v1/suites/bound/versions", OTHER).make();
    assertThat(upload.make().path("report").asText()).endsWith("bound@v2");
  }

  @Test
  void aLateRefusalDoesNotFailABatchThatWasMendedSince() throws Exception {
    var broken = new Call("PUT", at("mended") + "?batch=mended", new byte[] {1});
    Call noSuite = upload("mended", "batch=mended&suite=no+such");
    String sent = sentNow();
    for (Call call : List.of(broken, noSuite)) {
      assertThat(statusOf(call)).isIn(400, 422);
    }
    stored("mended", "batch=mended");

    for (Call late : List.of(broken, noSuite)) {
      deliver(late, sent);
      assertThat(get("/v1/batches/mended").make().path("rejected")).isEmpty();
    }
    assertThat(statusOf(noSuite)).isEqualTo(400);
    assertThat(get("/v1/batches/mended").make().path("rejected")).hasSize(1);
  }

  @Test
  void aLateUploadMendsNoLaterRefusal() throws Exception {
    Call upload = upload("unmended", "batch=unmended");
    String sent = sentNow();
    upload.make();
    assertThat(statusOf(upload("unmended", "batch=unmended&suite=none"))).isEqualTo(404);

    deliver(upload, sent);
    assertThat(get("/v1/batches/unmended").make().path("rejected")).hasSize(1);
    upload.make();
    assertThat(get("/v1/batches/unmended").make().path("rejected")).isEmpty();
  }

  @Test
  void norOneThatGoesByItsOwnName() throws Exception {
    Call upload = upload("overtaken", "batch=overtaken");
    String sent = sentNow();
    assertThat(statusOf(new Call("PUT", upload.path(), new byte[] {1}))).isEqualTo(422);

    deliver(upload, sent);
    assertThat(get("/v1/batches/overtaken").make().path("rejected")).hasSize(1);
    upload.make();
    assertThat(get("/v1/batches/overtaken").make().path("rejected")).isEmpty();
  }

  @Test
  void logsThatWereStoredUnderAnotherNameSinceAreNotListedAgain() throws Exception {
    var tar = new ByteArrayOutputStream();
    Traces.writeTar(RunSource.ofLogs("other", Map.of("a.jsonl", "{\"end\":0}\n")), tar);
    new Call("PUT", at("taken"), tar.toByteArray()).make();
    for (String name : List.of("taken", ".illegal")) {
      String batch = "renamed" + name;
      Call late = upload(name, "batch=" + batch);
      assertThat(statusOf(late)).isIn(400, 409);
      String sent = sentNow();
      stored(batch, "batch=" + batch);

      deliver(late, sent);
      assertThat(get("/v1/batches/" + batch).make().path("rejected")).as(name).isEmpty();
    }
  }

  private static int statusOf(Call call) {
    return cluster.api(0).persist(call.method(), call.path(), call.body()).status();
  }

  private static void deliver(Call late, String sent) throws Exception {
    try (Socket socket = begin(0, late, sent, true)) {
      socket.getInputStream().readAllBytes();
    }
  }

  private static void playAll(String prefix, Delay delay) throws Exception {
    var cases = new ArrayList<>(runs(prefix));
    cases.add(manyRuns(prefix + "-many"));
    cases.addAll(checks(prefix));
    cases.addAll(suites(prefix));
    cases.addAll(issues(prefix));
    cases.addAll(gate(prefix));
    cases.addAll(madeAndRemoved("token", prefix, "{\"role\": \"read\", \"sha256\": \"%s\"}"));
    cases.addAll(
        madeAndRemoved(
            "hook",
            prefix,
            "{\"url\": \"" + cluster.url(0) + "\", \"line\": \"none\", \"secret\": \"whsec_%s\"}"));
    String node = cluster.api(PAUSED).persist("/v1/cluster").json().at("/nodes/3/id").asText();
    Call drain = put(DRAIN, "{\"nodes\": [\"%s\"]}".formatted(node));
    cases.add(new Case("PUT " + DRAIN, drain, delete(DRAIN), DRAIN));
    play(cases, delay);

    var lateCancellation = new Case("DELETE " + DRAIN, delete(DRAIN), drain, DRAIN);
    play(List.of(lateCancellation), delay);
    delete(DRAIN).make();
    assertThat(cluster.api(0).persist(DRAIN).json().path("may_go").asBoolean()).isFalse();
    cases.add(lateCancellation);
    assertThat(new TreeSet<>(cases.stream().map(Case::route).toList()))
        .as("every route that writes needs a case here")
        .isEqualTo(writingRoutes());
    for (JsonNode run : get("/v1/runs?prefix=" + prefix).make().path("runs")) {
      Api api = cluster.api(0);
      HttpRequest.Builder deletion = api.request(at(run.asText())).DELETE();
      Eventually.holds(
          "the deletion of " + run,
          () -> {
            int status = api.send(deletion.setHeader("Cutcheck-Sent-At", position())).status();
            assertThat(status).isIn(204, 503);
            return status == 204;
          });
    }
  }

  private static void play(List<Case> all, Delay delay) throws Exception {
    boolean isPlain =
        delay == Delay.PAUSE_OF_A_PLAIN_CALL || delay == Delay.NETWORK_OF_A_PLAIN_CALL;
    List<Case> cases = all.stream().filter(it -> !isPlain || it.removesOrReplaces()).toList();
    cluster.awaitReady(PAUSED);
    String sent = delay == Delay.PAUSE || delay == Delay.NETWORK ? sentNow() : "";
    if (delay == Delay.NETWORK || delay == Delay.NETWORK_OF_A_PLAIN_CALL) {
      playHeldBack(cases, sent);
      return;
    }
    var sockets = new ArrayList<Socket>();
    Map<String, String> before;
    cluster.node(PAUSED).pause();
    try (var clients = Executors.newVirtualThreadPerTaskExecutor()) {
      var steps = new ArrayList<Callable<JsonNode>>();
      for (Case each : cases) {
        sockets.add(begin(PAUSED, each.late(), sent, true));
        if (delay == Delay.PAUSE_AND_CLOSE) {
          sockets.getLast().shutdownOutput();
        }
        steps.add(each::moveOn);
      }
      Thread.sleep(500); // The clients' patience.
      for (var step : clients.invokeAll(steps)) {
        step.get();
      }
      before = observe(cases);
    } finally {
      cluster.node(PAUSED).resume();
    }
    for (Socket socket : sockets) {
      try (socket) {
        socket.getInputStream().readAllBytes();
      }
    }
    assertThat(observe(cases)).containsExactlyInAnyOrderEntriesOf(before);
  }

  private static void playHeldBack(List<Case> cases, String sent) throws Exception {
    cases.forEach(Case::moveOn);
    Map<String, String> before = observe(cases);
    for (Case each : cases) {
      try (Socket socket = begin(0, each.late(), sent, true)) {
        socket.getInputStream().readAllBytes();
      }
    }
    assertThat(observe(cases)).containsExactlyInAnyOrderEntriesOf(before);
  }

  private static void awaitEnd(Socket socket) throws IOException {
    try {
      socket.getInputStream().readAllBytes();
    } catch (SocketException closedAsIdle) {
      assertThat(closedAsIdle).hasMessageContaining("reset");
    }
  }

  private static String sentNow() {
    return "Cutcheck-Sent-At: " + position() + "\r\n";
  }

  private static String position() {
    return get("/v1/cluster/position").make().path("position").asText();
  }

  private static Case manyRuns(String run) throws Exception {
    var tar = new ByteArrayOutputStream();
    TarOfRuns.write(List.of(RunSource.ofLogs(run, Map.of("a.jsonl", "{\"end\":0}\n"))), tar);
    var late = new Call("POST", "/v1/batches/" + run + "/runs", tar.toByteArray());
    return new Case("POST /v1/batches/{batch}/runs", late, delete(at(run)), at(run));
  }

  private static List<Case> runs(String prefix) {
    var cases = new ArrayList<Case>();
    String run = prefix + "-upload";
    cases.add(new Case("PUT /v1/runs/{run}", upload(run, ""), delete(at(run)), at(run)));
    run = prefix + "-tag";
    cases.add(
        new Case("PUT /v1/runs/{run}", upload(run, "tag=k=1"), upload(run, "tag=k=2"), at(run)));
    run = stored(prefix + "-join", "batch=" + prefix + "-other");
    cases.add(
        new Case(
            "PUT /v1/runs/{run}",
            upload(run, "batch=" + run),
            delete("/v1/batches/" + run),
            at(run)));
    run = stored(prefix + "-delete", "");
    cases.add(new Case("DELETE /v1/runs/{run}", delete(at(run)), upload(run, ""), at(run)));
    run = stored(prefix + "-keep", "");
    cases.add(
        new Case(
            "DELETE /v1/runs/{run}", delete(at(run)), put(at(run) + "/pin", ""), at(run), false));
    run = stored(prefix + "-batch", "batch=" + prefix + "-batch");
    cases.add(
        new Case(
            "DELETE /v1/batches/{batch}",
            delete("/v1/batches/" + run),
            upload(run, "batch=" + run),
            at(run)));
    run = stored(prefix + "-pin", "");
    cases.add(
        new Case(
            "PUT /v1/runs/{run}/pin",
            put(at(run) + "/pin", ""),
            delete(at(run) + "/pin"),
            at(run)));
    run = stored(prefix + "-unpin", "");
    cases.add(
        new Case(
            "DELETE /v1/runs/{run}/pin",
            delete(at(run) + "/pin"),
            put(at(run) + "/pin", ""),
            at(run)));
    return cases;
  }

  private static List<Case> checks(String prefix) {
    var cases = new ArrayList<Case>();
    for (String kind : List.of("runs/{run}", "batches/{batch}")) {
      String route = " /v1/" + kind + "/checks/{suite}";
      for (String method : List.of("PUT", "DELETE")) {
        String run = prefix + "-" + method + "-" + kind.charAt(0);
        stored(run, "suite=endless&batch=" + run);
        String path = "/v1/" + kind.replaceAll("\\{.*", run) + "/checks/endless";
        boolean asks = method.equals("PUT");
        cases.add(
            new Case(
                method + route,
                asks ? put(path, "") : delete(path),
                asks ? delete(path) : put(path, ""),
                at(run)));
      }
    }
    String run = stored(prefix + "-resume", "suite=endless");
    cases.add(
        new Case(
            "PUT /v1/runs/{run}",
            upload(run, "suite=endless"),
            delete(at(run) + "/checks/endless"),
            at(run)));
    run = stored(prefix + "-ask", "");
    Call ask = post(at(run) + "/queries", QUERY);
    cases.add(new Case("POST /v1/runs/{run}/queries", ask, delete(ask.location()), at(run)));
    run = stored(prefix + "-unask", "");
    ask = post(at(run) + "/queries", QUERY);
    cases.add(
        new Case("DELETE /v1/runs/{run}/queries/{query}", delete(ask.location()), ask, at(run)));
    return cases;
  }

  private static List<Case> suites(String prefix) {
    String suite = "/v1/suites/" + prefix;
    return List.of(
        new Case(
            "PUT /v1/suites/{suite}",
            put(suite + "-put", ONE),
            delete(suite + "-put"),
            suite + "-put"),
        new Case(
            "DELETE /v1/suites/{suite}",
            delete(suite + "-delete"),
            put(suite + "-delete", ONE),
            suite + "-delete"),
        new Case(
            "POST /v1/suites/{suite}/drafts",
            post(suite + "-draft/drafts", ONE),
            delete(suite + "-draft"),
            suite + "-draft"),
        new Case(
            "POST /v1/suites/{suite}/versions",
            post(suite + "-edit/versions", ONE),
            post(suite + "-edit/versions", OTHER),
            suite + "-edit"));
  }

  /** Each case has a suite of its own, which two runs fail in different ways. */
  private static List<Case> issues(String prefix) {
    var cases = new ArrayList<Case>();
    for (String verb : List.of("mute", "merge")) {
      for (String method : List.of("PUT", "DELETE")) {
        String name = prefix + "-" + method + "-" + verb;
        String list = twoIssues(name);
        JsonNode found = get(list).make().path("issues");
        String path = list + "/" + found.at("/0/id").asText() + "/" + verb;
        Call set = put(path, "{\"into\": \"%s\"}".formatted(found.at("/1/id").asText()));
        boolean sets = method.equals("PUT");
        cases.add(
            new Case(
                method + " /v1/suites/{suite}/issues/{issue}/" + verb,
                sets ? set : delete(path),
                sets ? delete(path) : set,
                list));
      }
    }
    String list = twoIssues(prefix + "-resolve");
    String issue = list + "/" + get(list).make().at("/issues/0/id").asText();
    cases.add(
        new Case(
            "PUT /v1/suites/{suite}/issues/{issue}/resolve",
            put(issue + "/resolve", ""),
            put(issue + "/mute", ""),
            list));
    return cases;
  }

  /** Returns the path of their list. */
  private static String twoIssues(String suite) {
    for (String question : List.of("a", "b")) {
      post("/v1/suites/" + suite + "/versions", ONE.replace("[q]", "[" + question + "]")).make();
      stored(suite + question, "suite=%s&batch=%s".formatted(suite, suite + question));
      get(at(suite + question) + "/checks/" + suite + "?wait=100").make();
    }
    return "/v1/suites/" + suite + "/issues";
  }

  /** A night of a batch that has been deleted since would excuse the other batch's failure. */
  private static List<Case> gate(String prefix) {
    String line = prefix + "-line";
    put("/v1/suites/" + line, ONE).make();
    for (String batch :
        List.of(line + "-gone", line + "-next", line + "-gated", line + "-stopped")) {
      put("/v1/batches/" + batch, "{\"line\": \"%s\", \"runs\": 1}".formatted(line)).make();
      stored(batch, "suite=%s&batch=%s".formatted(line, batch));
      get(at(batch) + "/checks/" + line + "?wait=100").make();
    }
    String gone = "/v1/batches/" + line + "-gone";
    JsonNode night = get(gone + "/checks/" + line + "/gate").make().get("night");
    String size = "/v1/batches/" + prefix + "-size";
    String declared = "/v1/batches/" + prefix + "-declared";
    String route = "PUT /v1/batches/{batch}";
    String stopped = "/v1/batches/" + line + "-stopped";
    String gated = "/v1/batches/" + line + "-gated";
    return List.of(
        new Case(route + "/stop", put(stopped + "/stop", ""), delete(stopped), stopped)
            .andThen(put(stopped, "{\"runs\": 1}")),
        new Case(
                route + "/checks/{suite}/gate",
                put(gated + "/checks/" + line + "/gate?since=" + line + "-next", ""),
                delete(gated),
                gated + "/checks/" + line + "/gate")
            .andThen(put(gated, "{\"runs\": 1}")),
        new Case(route, put(size, "{\"runs\": 1}"), put(size, "{\"runs\": 2}"), size),
        new Case(route, put(declared, "{\"runs\": 1}"), delete(declared), declared),
        new Case(
            route + "/checks/{suite}/night",
            put(gone + "/checks/" + line + "/night", night.toString()),
            delete(gone),
            "/v1/batches/" + line + "-next/checks/" + line + "/gate",
            false));
  }

  /** Leaves out which nodes have a run or its job, which changes by itself. */
  private static Map<String, String> observe(List<Case> cases) {
    var seen = new TreeMap<String, String>();
    for (Case each : cases) {
      Api.Answer answer = cluster.api(0).persist(each.observed());
      seen.put(
          each.observed(),
          each.observed().equals(DRAIN)
              ? answer.json().path("nodes").size() + " draining"
              : answer.text().replaceAll("\"holders\":\\[.*?]|,\"owner\":\".*?\"", ""));
    }
    return seen;
  }

  /** The body has a place for a secret. */
  private static List<Case> madeAndRemoved(String kind, String prefix, String body) {
    String all = "/v1/" + kind + "s";
    Function<String, Call> make =
        path -> put(path, body.formatted(Sha256.of(path.getBytes(UTF_8)).hash()));
    String gone = all + "/" + prefix + "gone";
    String kept = all + "/" + prefix + "kept";
    return List.of(
        new Case("PUT %s/{%s}".formatted(all, kind), make.apply(gone), delete(gone), all),
        new Case("DELETE %s/{%s}".formatted(all, kind), delete(kept), make.apply(kept), all));
  }

  private static TreeSet<String> writingRoutes() {
    var routes = new TreeSet<String>();
    for (var path : get("/openapi.json").make().path("paths").properties()) {
      for (String method : List.of("put", "post", "delete", "patch")) {
        if (path.getKey().startsWith("/v1/") && path.getValue().has(method)) {
          routes.add(method.toUpperCase(Locale.ROOT) + " " + path.getKey());
        }
      }
    }
    routes.remove("POST /v1/suites/{suite}/reports"); // It only reads.
    routes.remove("POST /v1/runs/{run}/plans"); // It only reads.
    routes.remove("POST /v1/runs/{run}/rows"); // It only reads.
    return routes;
  }

  private static Socket begin(int node, Call call, boolean holdsBody) throws IOException {
    return begin(node, call, holdsBody ? "Expect: 100-continue\r\n" : "", !holdsBody);
  }

  private static Socket begin(int node, Call call, String headers, boolean sendsBody)
      throws IOException {
    var socket = new Socket(cluster.url(node).getHost(), cluster.url(node).getPort());
    socket.setSoTimeout(120_000);
    String head =
        "%s %s HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\nContent-Length: %d\r\n%s\r\n"
            .formatted(call.method(), call.path(), call.body().length, headers);
    socket.getOutputStream().write(head.getBytes(UTF_8));
    socket.getOutputStream().write(sendsBody ? call.body() : new byte[0]);
    return socket;
  }

  /** A paused node's socket takes them whole. */
  private static byte[] smallLogsWithManyCuts() throws Exception {
    Path run = Files.createDirectory(folder.resolve("run"));
    var random = new Random(1);
    for (int process = 0; process < 10; process++) {
      Files.write(
          run.resolve("n" + process + ".jsonl"),
          random.ints(50, 0, 1_000_000_000).mapToObj("{\"set\":{\"x\":%d}}"::formatted).toList());
    }
    var tar = new ByteArrayOutputStream();
    Traces.writeTar(RunSource.of(run), tar);
    return tar.toByteArray();
  }

  private static String stored(String run, String parameters) {
    upload(run, parameters).make();
    return run;
  }

  private static String at(String run) {
    return "/v1/runs/" + run;
  }

  private static Call upload(String run, String parameters) {
    return new Call("PUT", at(run) + "?" + parameters, logs);
  }

  private static Call get(String path) {
    return new Call("GET", path, new byte[0]);
  }

  private static Call put(String path, String body) {
    return new Call("PUT", path, body.getBytes(UTF_8));
  }

  private static Call post(String path, String body) {
    return new Call("POST", path, body.getBytes(UTF_8));
  }

  private static Call delete(String path) {
    return new Call("DELETE", path, new byte[0]);
  }
}
