package io.cutcheck.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.cluster.security.Role;
import io.cutcheck.testkit.Eventually;
import io.cutcheck.trace.RunSource;
import io.cutcheck.trace.Traces;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Scanner;
import javax.net.ssl.SSLSocketFactory;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Whatever callers make a real node with a small heap hold, it goes on serving the others. */
class GreedyCallersTest {
  @TempDir private static Path folder;
  private static TestCluster cluster;
  private static SSLSocketFactory tls;

  private final List<Socket> open = new ArrayList<>();

  @BeforeAll
  static void start() throws Exception {
    cluster = TestCluster.secured(folder.resolve("cluster"), 1);
    cluster.node(0).kill();
    cluster.node(0).start(Map.of("_JAVA_OPTIONS", "-Xms128m -Xmx128m"));
    cluster.awaitReady(0);
    tls = cluster.credentials().tls().getSocketFactory();
  }

  @AfterAll
  static void stop() {
    cluster.close();
  }

  @AfterEach
  void hangUp() throws IOException {
    for (Socket socket : open) {
      socket.close();
    }
    assertThat(cluster.node(0).log()).doesNotContain("OutOfMemoryError");
  }

  @Test
  void strangersThatReadNoPageOrEndNoRequestAreClosedAndShutNobodyOut() throws Exception {
    Socket oldest = send("GET / HTTP/1.1\r\n");
    for (int i = 0; i < 150; i++) {
      send(request("GET /page/codemirror-view.js", null, 0).repeat(20));
      send("GET / HTTP/1.1\r\n" + "a:b\r\n".repeat(1500));
    }

    assertThat(status(send(request("GET /healthz", null, 0)))).isEqualTo(200);
    assertThat(status(send(request("GET /v1/suites", Role.READ, 0)))).isEqualTo(200);
    oldest.setSoTimeout(1000);
    assertThat(oldest.getInputStream().read()).as("the oldest stranger").isNegative();
  }

  @Test
  void readersThatTakeNoAnswerGet503AndLeaveRoomForWritersAndSmallAnswers() throws Exception {
    String suite = "[q]\nquery = 'possibly true'\n#" + "x".repeat(480_000);
    String put = request("PUT /v1/suites/large", Role.WRITE, suite.length()) + suite;
    assertThat(status(send(put))).isEqualTo(201);
    String get = request("GET /v1/suites/large", Role.READ, 0);

    // More than the system's buffers take.
    for (int i = 0; i < 30; i++) {
      send(get.repeat(40));
    }

    Eventually.holds("a refusal", () -> status(send(get)) == 503);
    assertThat(status(send(request("GET /v1/suites", Role.READ, 0)))).isEqualTo(200);
    assertThat(status(send(put))).isEqualTo(200);
    hangUp();
    Eventually.holds("room again", () -> status(send(get)) == 200);
  }

  @Test
  void aCallThatKeepsAStoredQueryWhileItWaitsForACoreIsCounted() throws Exception {
    var tar = new ByteArrayOutputStream();
    Traces.writeTar(RunSource.ofLogs("run", Map.of("a.jsonl", "{\"set\":{\"x\":1}}\n")), tar);
    succeed("PUT /v1/runs/run", tar.toString(UTF_8));
    succeed("PUT /v1/suites/hoarded", "[q]\nquery = 'possibly true'\n#" + "y".repeat(480_000));
    String query = "{\"query\":\"possibly 1" + "+1".repeat(1500) + "<0\"}";
    Socket asked = succeed("POST /v1/runs/run/queries?wait=50", query);
    String path =
        new Scanner(asked.getInputStream(), UTF_8).findWithinHorizon("/v1/runs/\\S+(?=\r)", 0);
    String diagnosis = request("GET " + path + "/diagnosis", Role.READ, 0);
    Eventually.holds("a diagnosis", () -> status(send(diagnosis)) == 200);

    for (int i = 0; i < 30; i++) {
      send(request("GET /v1/suites/hoarded", Role.READ, 0).repeat(40));
    }

    Eventually.holds("a refusal", () -> status(send(diagnosis)) == 503);
    hangUp();
    Eventually.holds("room again", () -> status(send(diagnosis)) == 200);
  }

  /** The connection, on which the rest of the answer can be read. */
  private Socket succeed(String line, String body) throws IOException {
    String call = request(line, Role.WRITE, body.length()) + body;
    var tries = new ArrayList<Socket>();
    Eventually.holds(line, () -> tries.add(send(call)) && status(tries.getLast()) < 300);
    return tries.getLast();
  }

  private static String request(String line, Role role, int length) throws IOException {
    String token =
        role == null ? "" : "Authorization: Bearer " + cluster.credentials().token(role) + "\r\n";
    return "%s HTTP/1.1\r\nHost: localhost\r\n%sContent-Length: %d\r\n\r\n"
        .formatted(line, token, length);
  }

  private Socket send(String text) throws IOException {
    var plain = new Socket();
    open.add(plain);
    plain.setReceiveBufferSize(1024);
    plain.setTcpNoDelay(true);
    plain.setSoTimeout(60_000);
    plain.connect(new InetSocketAddress("127.0.0.1", cluster.url(0).getPort()));
    Socket socket = tls.createSocket(plain, "127.0.0.1", plain.getPort(), true);
    socket.getOutputStream().write(text.getBytes(UTF_8));
    return socket;
  }

  private static int status(Socket socket) throws IOException {
    String line = new String(socket.getInputStream().readNBytes("HTTP/1.1 200".length()), UTF_8);
    return Integer.parseInt(line.substring("HTTP/1.1 ".length()));
  }
}
