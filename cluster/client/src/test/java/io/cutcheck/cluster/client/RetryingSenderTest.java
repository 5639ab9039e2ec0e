package io.cutcheck.cluster.client;

import static java.net.http.HttpRequest.BodyPublishers.ofString;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.cutcheck.cluster.common.FreePorts;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** What is repeated and what is not, against plain HTTP servers that fail in given ways. */
class RetryingSenderTest {
  private static final Duration PATIENT = Duration.ofMinutes(1);

  /** In place of a status: the connection is closed without an answer. */
  private static final int HANG_UP = -1;

  private final List<HttpServer> servers = new ArrayList<>();
  private final Queue<String> received = new ConcurrentLinkedQueue<>();

  @AfterEach
  void stop() {
    servers.forEach(server -> server.stop(0));
  }

  @Test
  void aCallIsRepeatedInFullThroughFailuresAndOverload() throws Exception {
    URI server = answering(503, HANG_UP, 500, 429, 408, 201);
    try (var sender = new RetryingSender(List.of(server), "secret", null, PATIENT)) {
      assertThat(sender.send("PUT", "/path", ofString("body")).statusCode()).isEqualTo(201);
    }
    assertThat(received).hasSize(6).containsOnly("PUT /path Bearer secret body");
  }

  @Test
  void aServerBehindAGatewayKeepsItsPath() throws Exception {
    URI gateway = answering(404);
    servers.getFirst().createContext("/staging/path", call -> answer(call, 200));
    for (String prefix : List.of("/staging", "/staging/", "/staging/#/batches")) {
      List<URI> behind = List.of(URI.create(gateway + prefix));
      try (var sender = new RetryingSender(behind, null, null, PATIENT)) {
        assertThat(sender.send("PUT", "/path?a=b", ofString("")).statusCode()).isEqualTo(200);
      }
    }
  }

  @Test
  void eachAttemptAtAWriteSaysAtWhichPositionItIsSent() throws Exception {
    URI server = answering(200);
    var positions = new AtomicInteger();
    var stated = new ConcurrentLinkedQueue<String>();
    servers
        .getFirst()
        .createContext(
            "/v1/",
            call -> {
              try (call) {
                boolean asks = call.getRequestURI().getPath().equals("/v1/cluster/position");
                if (!asks) {
                  stated.add(call.getRequestHeaders().getFirst("Cutcheck-Sent-At") + "");
                }
                int position = asks ? positions.incrementAndGet() : 0;
                byte[] body = "{\"position\": \"c:%d\"}".formatted(position).getBytes(UTF_8);
                boolean fails = asks ? position == 1 : stated.size() == 1;
                call.getResponseHeaders().add("Retry-After", "0");
                call.sendResponseHeaders(fails ? 503 : 200, body.length);
                call.getResponseBody().write(body);
              }
            });
    try (var sender = new RetryingSender(List.of(server), null, null, PATIENT)) {
      assertThat(sender.send("DELETE", "/v1/runs/r", ofString("")).statusCode()).isEqualTo(200);
    }
    assertThat(stated).containsExactly("c:2", "c:3");
  }

  @Test
  void aServerThatTellsNoPositionIsNotWrittenTo() throws Exception {
    URI server = answering(200);
    servers.getFirst().createContext("/v1/runs", call -> answer(call, 201));
    try (var sender = new RetryingSender(List.of(server), null, null, PATIENT)) {
      assertThat(sender.send("PUT", "/v1/runs/r", ofString("")).statusCode()).isEqualTo(404);
    }
    assertThat(received).isEmpty();
  }

  @Test
  void aDateInRetryAfterIsAPauseLikeAnyOther() throws Exception {
    URI server = answering(200);
    var attempts = new AtomicInteger();
    servers
        .getFirst()
        .createContext(
            "/dated",
            call -> {
              call.getResponseHeaders().add("Retry-After", "Wed, 21 Oct 2015 07:28:00 GMT");
              call.sendResponseHeaders(attempts.incrementAndGet() == 1 ? 503 : 204, -1);
              call.close();
            });

    try (var sender = new RetryingSender(List.of(server), null, null, PATIENT)) {
      assertThat(sender.send("PUT", "/dated", ofString("")).statusCode()).isEqualTo(204);
    }
  }

  @Test
  void aRefusalIsNotRepeated() throws Exception {
    try (var sender = new RetryingSender(List.of(answering(422, 201)), null, null, PATIENT)) {
      assertThat(sender.send("PUT", "/path", ofString("")).statusCode()).isEqualTo(422);
    }
    assertThat(received).hasSize(1);
  }

  @Test
  void aServerThatIsDownOrFrozenIsPassedOver() throws Exception {
    URI down = URI.create("http://127.0.0.1:" + FreePorts.freeBlock(1));
    try (var neverAccepting = new ServerSocket(0)) {
      URI frozen = URI.create("http://127.0.0.1:" + neverAccepting.getLocalPort());
      try (var sender =
          new RetryingSender(List.of(down, frozen, answering(200)), null, null, PATIENT)) {
        for (int call = 0; call < 2; call++) {
          assertThat(sender.send("PUT", "/path", ofString("")).statusCode()).isEqualTo(200);
        }
      }
    }
  }

  @Test
  @Timeout(120)
  void anAttemptThatGetsNoAnswerIsRepeatedThoughItsAddressAnswersProbes() throws Exception {
    URI balancer = answering(200);
    var attempts = new AtomicInteger();
    servers
        .getFirst()
        .createContext(
            "/frozen-once",
            call -> {
              if (attempts.incrementAndGet() > 1) {
                answer(call, 201);
              }
            });

    try (var sender =
        new RetryingSender(List.of(balancer), null, null, PATIENT, Duration.ofMillis(300))) {
      assertThat(sender.send("PUT", "/frozen-once", ofString("body")).statusCode()).isEqualTo(201);
    }
  }

  @Test
  void anEmptyAnswerIsAFailedAttempt() throws Exception {
    URI server = answering(200);
    var attempts = new AtomicInteger();
    servers
        .getFirst()
        .createContext(
            "/cut-once",
            call -> {
              if (attempts.incrementAndGet() > 1) {
                answer(call, 200);
              } else {
                call.sendResponseHeaders(200, -1);
              }
            });

    try (var sender = new RetryingSender(List.of(server), null, null, PATIENT)) {
      assertThat(sender.send("GET", "/cut-once", ofString("")).body()).isNotEmpty();
    }
  }

  @Test
  void whenPatienceRunsOutTheLastAnswerIsTheError() throws Exception {
    try (var sender = new RetryingSender(List.of(answering(503)), null, null, Duration.ZERO)) {
      assertThatThrownBy(() -> sender.send("PUT", "/path", ofString("")))
          .hasMessageEndingWith("answer 503")
          .isInstanceOfSatisfying(ClusterException.class, e -> assertThat(e.isRefusal()).isFalse());
    }
  }

  @Test
  void onlyASuccessfulDownloadReplacesTheFile(@TempDir Path folder) throws Exception {
    String earlier = "an earlier and much longer download";
    Path file = Files.writeString(folder.resolve("file"), earlier);
    try (var sender = new RetryingSender(List.of(answering(403, 200)), null, null, PATIENT)) {
      sender.download("/path", file);
      assertThat(file).hasContent(earlier);
      sender.download("/path", file);
      assertThat(file).hasContent("{\"detail\":\"answer 200\"}");
    }
  }

  @Test
  void anUploadPassesOverNodesThatAreBehindAndSendsItsBytesOnce() throws Exception {
    var asked = new ConcurrentLinkedQueue<String>();
    var urls = new ArrayList<URI>();
    for (int node = 0; node < 2; node++) {
      urls.add(answering(200));
      servers.getLast().createContext("/v1/runs", call -> answer(call, 202));
      servers
          .getLast()
          .createContext(
              "/v1/cluster/position",
              call -> {
                String query = call.getRequestURI().getQuery();
                asked.add(String.valueOf(query));
                if (query != null) {
                  call.getResponseHeaders().add("Cutcheck-Upload-Wait", "99");
                }
                try (call) {
                  call.sendResponseHeaders(query == null ? 200 : 503, 2);
                  call.getResponseBody().write("{}".getBytes(UTF_8));
                }
              });
    }
    try (var sender = new RetryingSender(urls, null, null, Duration.ZERO)) {
      assertThat(sender.sendEarly("PUT", "/v1/runs/r", ofString("logs")).statusCode())
          .isEqualTo(202);
    }
    assertThat(asked).startsWith("upload_within=1").endsWith("null").doesNotHaveDuplicates();
    assertThat(received).containsExactly("PUT /v1/runs/r null logs");
  }

  /** Starts a server that gives these statuses in turn, and then the last one for ever. */
  private URI answering(int... statuses) throws IOException {
    var left = new ConcurrentLinkedQueue<>(IntStream.of(statuses).boxed().toList());
    HttpServer server = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0);
    server.createContext(
        "/path", call -> answer(call, left.size() > 1 ? left.remove() : left.element()));
    server.start();
    servers.add(server);
    return URI.create("http://127.0.0.1:" + server.getAddress().getPort());
  }

  private void answer(HttpExchange call, int status) throws IOException {
    try (call) {
      String body = new String(call.getRequestBody().readAllBytes(), UTF_8);
      received.add(
          String.join(
              " ",
              call.getRequestMethod(),
              call.getRequestURI().getPath(),
              call.getRequestHeaders().getFirst("Authorization"),
              body));
      if (status != HANG_UP) {
        byte[] detail = ("{\"detail\":\"answer " + status + "\"}").getBytes(UTF_8);
        call.getResponseHeaders().add("Retry-After", "0");
        call.sendResponseHeaders(status, detail.length);
        call.getResponseBody().write(detail);
      }
    }
  }
}
