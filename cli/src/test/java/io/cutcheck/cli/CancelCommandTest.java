package io.cutcheck.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.junit.jupiter.api.Test;

/** Against a plain HTTP server, which answers as a node does to a team's token. */
class CancelCommandTest {
  private final Queue<String> calls = new ConcurrentLinkedQueue<>();

  @Test
  void aSuiteThatTheTokenCannotSeeDoesNotKeepItsOwnRunning() throws IOException {
    var server = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0, "/", this::answer);
    server.start();
    try {
      String url = "http://127.0.0.1:" + server.getAddress().getPort();
      assertThat(Ran.cutcheck("cancel", "--batch=pay-1", "--server", url).exit()).isZero();
    } finally {
      server.stop(0);
    }
    assertThat(calls).contains("DELETE /v1/batches/pay-1/checks/pay");
  }

  private void answer(HttpExchange call) throws IOException {
    try (call) {
      String path = call.getRequestURI().getPath();
      calls.add(call.getRequestMethod() + " " + path);
      byte[] body = "{\"position\": \"1\", \"suites\": [\"(hidden)\", \"pay\"]}".getBytes(UTF_8);
      call.sendResponseHeaders(path.contains("hidden") ? 403 : 200, body.length);
      call.getResponseBody().write(body);
    }
  }
}
