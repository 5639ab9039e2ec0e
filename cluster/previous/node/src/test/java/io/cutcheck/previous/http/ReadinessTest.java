package io.cutcheck.previous.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cutcheck.cluster.common.FreePorts;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.previous.coordination.CoordinationFlags;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** When a node may answer clients. */
class ReadinessTest {
  @Test
  void aNewSessionServesNobodyUntilItsCatalogIsKnown() throws Exception {
    AtomicBoolean known = new AtomicBoolean(true);
    Readiness readiness = new Readiness(known::get);
    readiness.open();
    readiness.require(Duration.ZERO);

    known.set(false);
    assertThatThrownBy(() -> readiness.require(Duration.ZERO)).isInstanceOf(Unavailable.class);

    known.set(true);
    assertThat(readiness.obstacle()).isEmpty();
  }

  @Test
  void aReadThatWaitsItsWayIntoAnotherSessionIsRefused(@TempDir Path folder) throws Exception {
    var known = new AtomicBoolean(true);
    var readiness = new Readiness(known::get);
    readiness.open();
    var routes = new Routes();
    Map<String, Runnable> meanwhile =
        Map.of(
            "stopping", () -> readiness.block("this node is stopping"),
            "joining", () -> known.set(false),
            "joined", readiness::changeSession);
    routes.get(
        "/v1/{what}",
        call -> {
          meanwhile.get(call.name("what")).run();
          call.reply(200, "passed");
        });
    int port = FreePorts.freeBlock(1);
    var place = CoordinationFlags.parse().resolve(folder, port);
    try (var _ = new HttpServer(place, List.of(), routes, readiness, new SimpleMeterRegistry());
        var client = HttpClient.newHttpClient()) {
      for (String what : meanwhile.keySet()) {
        known.set(true);
        readiness.open();
        var read = HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + port + "/v1/" + what));
        assertThat(client.send(read.build(), BodyHandlers.discarding()).statusCode())
            .as(what)
            .isEqualTo("stopping".equals(what) ? 200 : 503);
      }
    }
  }
}
