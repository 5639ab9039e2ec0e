package io.cutcheck.cluster.keeper.head;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cutcheck.cluster.common.Clock;
import io.cutcheck.cluster.common.Unavailable;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import org.apache.zookeeper.ZooKeeper;
import org.apache.zookeeper.server.ServerCnxnFactory;
import org.apache.zookeeper.server.ZooKeeperServer;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ZooKeeperSessionTest {
  @ParameterizedTest
  @ValueSource(ints = {Integer.MAX_VALUE, -2})
  void theHeadIsReplacedThoughItsVersionWrapsAround(int version, @TempDir Path folder)
      throws Exception {
    var server = new ZooKeeperServer(folder.toFile(), folder.toFile(), 30_000);
    var port = ServerCnxnFactory.createFactory(new InetSocketAddress("127.0.0.1", 0), 0);
    port.startup(server);
    try (var session =
        ZooKeeperSession.open(
            (timeout, watcher) ->
                new ZooKeeper(
                    "127.0.0.1:" + port.getLocalPort(), (int) timeout.toMillis(), watcher),
            Duration.ofMinutes(2),
            Clock.SYSTEM)) {
      session.replaceHead(Arbiter.Versioned.ABSENT, new byte[] {0});
      server.getZKDatabase().getNode("/cutcheck-log/head").stat.setVersion(version);
      Arbiter.Versioned old = session.head();

      Arbiter.Versioned head = old;
      for (byte block = 1; block <= 3; block++) {
        head = session.replaceHead(head, new byte[] {block});
        assertThat(session.head().value()).containsExactly(block);
      }
      assertThatThrownBy(() -> session.replaceHead(old, new byte[] {4}))
          .isInstanceOf(Unavailable.class);
    } finally {
      port.shutdown();
    }
  }
}
