package io.cutcheck.cluster.zookeeper;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ServerAddressTest {
  /** Debian gives a machine's own name the address 127.0.1.1, which no interface lists. */
  @ParameterizedTest
  @CsvSource({
    "127.0.0.1, 0.0.0.0, true",
    "127.0.1.1, 0.0.0.0, true",
    "127.0.1.1, 127.0.0.1, false",
    "203.0.113.77, 0.0.0.0, false"
  })
  void everyLoopbackAddressReachesANodeThatListensOnAll(String host, String bound, boolean is) {
    assertThat(new ServerAddress(host, 7181).reaches(InetAddress.ofLiteral(bound))).isEqualTo(is);
  }
}
