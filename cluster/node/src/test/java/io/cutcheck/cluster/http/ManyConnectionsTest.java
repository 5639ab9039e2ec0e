package io.cutcheck.cluster.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.cluster.common.FreePorts;
import io.cutcheck.cluster.coordination.CoordinationFlags;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What connections can make a node hold, also without TLS. This one has room for 64 strangers. */
class ManyConnectionsTest {
  private static final String HOST = " HTTP/1.1\r\nHost: localhost\r\n";

  /** Less than the time after which the server closes any silent connection. */
  private static final int PATIENCE_MILLIS = 25_000;

  private final List<Socket> open = new ArrayList<>();
  private final Semaphore begun = new Semaphore(0);
  private HttpServer server;
  private int port;

  @BeforeEach
  void start(@TempDir Path folder) throws IOException {
    var routes = new Routes();
    routes.get("/v1/small", HttpCall::replyEmpty);
    routes.put("/v1/small", HttpCall::replyEmpty);
    routes.get(
        "/metrics",
        call -> {
          begun.release();
          call.replyEmpty();
        });
    var readiness = new Readiness();
    readiness.open();
    port = FreePorts.freeBlock(1);
    var place = CoordinationFlags.parse().resolve(folder, port);
    server = new HttpServer(place, List.of(), routes, readiness, new SimpleMeterRegistry(), 1);
  }

  @AfterEach
  void stop() throws IOException {
    for (Socket socket : open) {
      socket.close();
    }
    server.close();
  }

  @Test
  void tooManyHeadersAreRefusedBeforeTheyEnd() throws IOException {
    assertThat(head(send("GET /v1/small" + HOST + "a:b\r\n".repeat(101))))
        .startsWith("HTTP/1.1 431");

    Socket modest = send(("GET /v1/small" + HOST + "a:b\r\n".repeat(99) + "\r\n").repeat(2));
    modest.shutdownOutput();
    assertThat(new String(modest.getInputStream().readAllBytes(), UTF_8))
        .containsPattern("(?s)HTTP/1.1 204.*HTTP/1.1 204");
  }

  @Test
  void theOldestOfThoseThatEndNoRequestIsClosed() throws IOException {
    // The answer shows that the server knows of this connection before any other.
    Socket first = send("HEAD /none" + HOST + "\r\n" + "GET /v1/small" + HOST);
    assertThat(head(first)).startsWith("HTTP/1.1 404");

    assertClosedByNewcomers(first);
  }

  @Test
  void soIsOneWhoseCallNothingCounts() throws Exception {
    Socket slow = send("GET /metrics" + HOST + "Content-Length: 9\r\n\r\n");
    begun.acquire();

    assertClosedByNewcomers(slow);
  }

  /** Those that kept calling would else stay too young to be closed, and let no newcomer in. */
  @ParameterizedTest
  @ValueSource(strings = {"GET", "PUT"})
  void onlySomeClientsKeepTheirConnectionsBetweenCalls(String method) throws IOException {
    int kept = 0;
    for (int i = 0; i < 40; i++) {
      String head = head(send(method + " /v1/small" + HOST + "Content-Length: 0\r\n\r\n"));
      assertThat(head).startsWith("HTTP/1.1 204");
      kept += head.contains("Connection: close") ? 0 : 1;
    }

    assertThat(kept).isEqualTo(32);
  }

  private void assertClosedByNewcomers(Socket oldest) throws IOException {
    for (int i = 0; i < 70; i++) {
      send("");
    }
    assertThat(head(send("GET /v1/small" + HOST + "\r\n"))).startsWith("HTTP/1.1 204");
    assertThat(oldest.getInputStream().read()).isNegative();
  }

  private Socket send(String text) throws IOException {
    var socket = new Socket("127.0.0.1", port);
    open.add(socket);
    socket.setSoTimeout(PATIENCE_MILLIS);
    socket.getOutputStream().write(text.getBytes(UTF_8));
    return socket;
  }

  private static String head(Socket socket) throws IOException {
    var head = new StringBuilder();
    for (int next; head.indexOf("\r\n\r\n") < 0 && (next = socket.getInputStream().read()) >= 0; ) {
      head.append((char) next);
    }
    return head.toString();
  }
}
