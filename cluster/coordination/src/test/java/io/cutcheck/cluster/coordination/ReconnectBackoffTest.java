package io.cutcheck.cluster.coordination;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.cluster.common.BackgroundTasks;
import io.cutcheck.cluster.common.FreePorts;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.zookeeper.client.StaticHostProvider;
import org.apache.zookeeper.client.ZKClientConfig;
import org.junit.jupiter.api.Test;

class ReconnectBackoffTest {
  private static final InetAddress HERE = InetAddress.getLoopbackAddress();
  private static final int SERVERS = 3;

  @Test
  void aClientWithASessionTriesOnlyServersThatAnswerOrElseEach() throws IOException {
    int first = FreePorts.freeBlock(SERVERS);
    List<Integer> ports = IntStream.range(first, first + SERVERS).boxed().toList();
    var addresses = ports.stream().map(port -> new InetSocketAddress(HERE, port)).toList();
    var backoff = new ReconnectBackoff(new StaticHostProvider(addresses), () -> 1, 6000);
    backoff.onConnected();

    try (var _ = new ServerSocket(first, 50, HERE)) {
      assertThat(nextPorts(backoff)).containsOnly(first);
    }
    assertThat(nextPorts(backoff)).containsAll(ports);
  }

  @Test
  void itPassesOverAFrozenServer() throws IOException {
    try (var frozen = new ServerSocket(0, 50, HERE);
        var live = new ServerSocket(0, 50, HERE);
        var tasks = new BackgroundTasks()) {
      tasks.repeat("hanging up", Duration.ZERO, () -> live.accept().close());
      var addresses =
          Stream.of(frozen, live)
              .map(it -> new InetSocketAddress(HERE, it.getLocalPort()))
              .toList();
      var backoff = new ReconnectBackoff(new StaticHostProvider(addresses), () -> 1, 6000);
      backoff.onConnected();

      // A busy machine may make the live one seem frozen once. Taking turns would give three.
      assertThat(nextPorts(backoff))
          .filteredOn(port -> port == frozen.getLocalPort())
          .hasSizeLessThan(3);
    }
  }

  @Test
  @SuppressWarnings("try")
  void anAttemptThatALoneServerNeverAnswersIsRepeatedWithinTheSession() throws Exception {
    try (var mute = new ServerSocket(0, 50, HERE)) {
      mute.setSoTimeout(60_000);
      String address = HERE.getHostAddress() + ":" + mute.getLocalPort();
      try (var _ =
              new PersistentSession(
                  address,
                  120_000,
                  _ -> {},
                  new ZKClientConfig(),
                  () -> 1,
                  false,
                  0,
                  PersistentSession.noPassword());
          var first = mute.accept();
          var second = mute.accept()) {
        assertThat(second.getPort()).isNotEqualTo(first.getPort());
      }
    }
  }

  private static List<Integer> nextPorts(ReconnectBackoff backoff) {
    return Stream.generate(() -> backoff.next(0).getPort()).limit(2 * SERVERS).toList();
  }
}
