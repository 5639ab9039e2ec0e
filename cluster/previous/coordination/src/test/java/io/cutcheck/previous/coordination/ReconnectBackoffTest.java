package io.cutcheck.previous.coordination;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.cluster.common.FreePorts;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.zookeeper.client.StaticHostProvider;
import org.junit.jupiter.api.Test;

class ReconnectBackoffTest {
  private static final InetAddress HERE = InetAddress.getLoopbackAddress();
  private static final int SERVERS = 3;

  @Test
  void aClientWithASessionTriesOnlyServersThatAnswerOrElseEach() throws IOException {
    int first = FreePorts.freeBlock(SERVERS);
    List<Integer> ports = IntStream.range(first, first + SERVERS).boxed().toList();
    var addresses = ports.stream().map(port -> new InetSocketAddress(HERE, port)).toList();
    var backoff = new ReconnectBackoff(new StaticHostProvider(addresses), () -> 1);
    backoff.onConnected();

    try (var _ = new ServerSocket(first, 50, HERE)) {
      assertThat(nextPorts(backoff)).containsOnly(first);
    }
    assertThat(nextPorts(backoff)).containsAll(ports);
  }

  private static List<Integer> nextPorts(ReconnectBackoff backoff) {
    return Stream.generate(() -> backoff.next(0).getPort()).limit(2 * SERVERS).toList();
  }
}
