package io.cutcheck.cluster.local;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatNoException;

import com.sun.net.httpserver.HttpServer;
import io.cutcheck.cluster.common.Unavailable;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AwaitReadyTest {
  @TempDir Path folder;

  @Test
  void onlyAnUpgradeIsWaitedForBeyondTheLimit() {
    assertThatNoException().isThrownBy(() -> awaitANodeThatFirstSays(Unavailable.UPGRADING));
    assertThatIOException()
        .isThrownBy(() -> awaitANodeThatFirstSays("no majority"))
        .withMessageContaining("was not ready");
  }

  private void awaitANodeThatFirstSays(String reason) throws IOException, InterruptedException {
    var calls = new AtomicInteger();
    HttpServer server = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0);
    server.createContext(
        "/readyz",
        call -> {
          try (call) {
            call.sendResponseHeaders(calls.incrementAndGet() <= 15 ? 503 : 200, 0);
            call.getResponseBody().write(reason.getBytes(UTF_8));
          }
        });
    server.start();
    try {
      URI url = URI.create("http://127.0.0.1:" + server.getAddress().getPort());
      String log = Files.writeString(folder.resolve("log"), "").toString();
      new LocalCluster(
              List.of(new LocalNode(url, 0, "", log, true, List.of())),
              List.of(),
              0,
              null,
              null,
              false)
          .awaitReady(Map.of(), Duration.ofMillis(200));
    } finally {
      server.stop(0);
    }
  }
}
