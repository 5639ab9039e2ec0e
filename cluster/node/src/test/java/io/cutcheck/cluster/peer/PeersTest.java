package io.cutcheck.cluster.peer;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import io.cutcheck.cluster.LoneServer;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.cluster.coordination.Coordination;
import io.cutcheck.cluster.coordination.CoordinationFlags;
import io.cutcheck.testkit.Eventually;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A call that will never be answered ends, though a member of that name is there throughout. */
class PeersTest {
  @TempDir private Path folder;
  private LoneServer node;
  private HttpServer port;

  @BeforeEach
  void start() throws IOException {
    node = LoneServer.start(folder);
    port = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    port.start();
  }

  @AfterEach
  void stop() {
    port.stop(0);
    node.close();
  }

  /** A machine that loses power closes no connection. */
  @Test
  void whenThePeerHasRestarted() throws Exception {
    port.createContext("/peer/knock", knock -> knock.sendResponseHeaders(204, -1));
    try (var _ = join()) {
      FutureTask<?> call = unansweredCall();
      try (var _ = join()) {
        assertFails(call);
      }
    }
  }

  @Test
  void whenOnlyTheWayToThePeerIsCut() throws Exception {
    port.createContext("/peer/knock", _ -> {});
    try (var _ = join()) {
      assertFails(unansweredCall());
    }
  }

  private Coordination join() throws IOException {
    String servers =
        node.coordination().curator().getZookeeperClient().getCurrentConnectionString();
    var flags = CoordinationFlags.parse("--id=peer", "--no-keeper", "--keepers=" + servers);
    return Coordination.start(flags.resolve(folder, port.getAddress().getPort()));
  }

  private FutureTask<?> unansweredCall() {
    var arrived = new CountDownLatch(1);
    port.createContext("/peer/hold", _ -> arrived.countDown());
    var peers = LoneServer.peers(node.coordination());
    Eventually.holds("the peer", () -> peers.find("peer").isPresent());
    var peer = peers.find("peer").orElseThrow();
    var call =
        new FutureTask<>(() -> peers.get(peer, "/peer/hold", Long.class, Duration.ofHours(1)));
    Thread.startVirtualThread(call);
    Eventually.holds("the call to arrive", () -> arrived.getCount() == 0);
    return call;
  }

  private static void assertFails(FutureTask<?> call) {
    assertThatThrownBy(() -> call.get(1, TimeUnit.MINUTES)).hasCauseInstanceOf(Unavailable.class);
  }
}
