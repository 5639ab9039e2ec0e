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
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ZooKeeperSessionTest {
  @Test
  void aDeposedLeaderCanNeitherReadNorWrite(@TempDir Path folder) throws Exception {
    var server = new ZooKeeperServer(folder.toFile(), folder.toFile(), 30_000);
    var port = ServerCnxnFactory.createFactory(new InetSocketAddress("127.0.0.1", 0), 0);
    port.startup(server);
    ZooKeeperSession.Connector connector =
        (timeout, watcher, id, password) ->
            new ZooKeeper(
                "127.0.0.1:" + port.getLocalPort(),
                (int) timeout.toMillis(),
                watcher,
                id,
                password);
    try (var old = ZooKeeperSession.open(connector, Duration.ofMinutes(2), Clock.SYSTEM);
        var next = ZooKeeperSession.open(connector, Duration.ofMinutes(2), Clock.SYSTEM)) {
      next.depose("a");
      assertThat(old.lead("a")).isTrue();
      next.depose("c");
      assertThat(next.lead("b")).isFalse();

      next.depose("a");

      assertThat(next.lead("b")).isTrue();
      assertThatThrownBy(old::prove).isInstanceOf(Unavailable.class);
      assertThatThrownBy(() -> old.replaceHead(Arbiter.Versioned.ABSENT, new byte[] {1}))
          .isInstanceOf(Unavailable.class);
      assertThat(next.head().value()).isEmpty();
    } finally {
      port.shutdown();
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {Integer.MAX_VALUE, -2})
  void theHeadIsReplacedThoughItsVersionWrapsAround(int version, @TempDir Path folder)
      throws Exception {
    var server = new ZooKeeperServer(folder.toFile(), folder.toFile(), 30_000);
    var port = ServerCnxnFactory.createFactory(new InetSocketAddress("127.0.0.1", 0), 0);
    port.startup(server);
    try (var session =
        ZooKeeperSession.open(
            (timeout, watcher, id, password) ->
                new ZooKeeper(
                    "127.0.0.1:" + port.getLocalPort(),
                    (int) timeout.toMillis(),
                    watcher,
                    id,
                    password),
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
