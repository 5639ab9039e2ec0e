package io.cutcheck.previous.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import io.cutcheck.previous.LoneStore;
import io.cutcheck.previous.Neighbour;
import io.cutcheck.previous.coordination.Coordination;
import io.cutcheck.previous.coordination.CoordinationFlags;
import io.cutcheck.cluster.peer.Peers;
import io.cutcheck.testkit.Eventually;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Proxy;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Whoever answers at a member's address does not count as that member. */
class OwnNameTest {
  @TempDir private Path folder;
  private LoneStore founder;
  private Neighbour node;

  @BeforeEach
  void start() throws IOException {
    founder = LoneStore.start(folder);
    node = new Neighbour(founder, folder, "node", 0);
  }

  @AfterEach
  void stop() throws IOException {
    node.close();
    founder.close();
  }

  @Test
  void aNodeConfirmsNoCopyForAMemberThatHadItsAddress() throws Exception {
    try (var _ = join("former", node.peers().self().url().getPort());
        HashedFile logs = node.store().scratch().spool(new ByteArrayInputStream(new byte[1]), 1)) {
      assertThatThrownBy(() -> node.store().storeTrace("run", logs, Optional.empty()))
          .hasMessageContaining("fewer than 2 nodes");
    }
  }

  /** As after a restart without --keepers, while the session of its last life goes on. */
  @Test
  void aMemberThatIsNowOfAnotherClusterTakesNoCopy() throws Exception {
    try (var other = LoneStore.start(folder.resolve("other"));
        var stray = new Neighbour(other, folder.resolve("other"), "stray", 0);
        var _ = join("stray", stray.peers().self().url().getPort());
        HashedFile logs = node.store().scratch().spool(new ByteArrayInputStream(new byte[1]), 1)) {
      assertThatThrownBy(() -> node.store().storeTrace("run", logs, Optional.empty()))
          .hasMessageContaining("fewer than 2 nodes");
      assertThatThrownBy(() -> knock("stray")).hasMessageContaining("not in the caller's cluster");
    }
  }

  @Test
  void aMemberIsAnsweredThoughItNamesAnEarlierSession() throws Exception {
    try (var caller = new Neighbour(founder, folder, "caller", 0)) {
      Eventually.holds("the caller", () -> node.peers().find("caller").isPresent());
      var earlier = node.peers().self().inSession(1);
      caller.peers().call(earlier, "/peer/knock", new byte[0], Duration.ofMinutes(1), _ -> null);
    }
  }

  @Test
  void anOlderVersionIsAnsweredOnlyIfItCanMeanNobodyElse() throws Exception {
    URI url = node.peers().self().url();
    assertThat(unnamedCall(url)).isEqualTo(200);
    assertThat(unnamedCall(URI.create("http://localhost:" + url.getPort()))).isEqualTo(421);
    try (var _ = join("former", url.getPort())) {
      assertThat(unnamedCall(url)).isEqualTo(421);
    }
  }

  @Test
  void anOlderVersionIsBelievedOnlyIfItCanBeNobodyElse() throws Exception {
    var old = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    old.createContext("/peer/knock", knock -> knock.sendResponseHeaders(204, -1));
    old.start();
    try (var _ = join("old", old.getAddress().getPort())) {
      knock("old");
      try (var _ = join("former", old.getAddress().getPort())) {
        assertThatThrownBy(() -> knock("former")).hasMessageContaining("another node");
      }
    } finally {
      old.stop(0);
    }
  }

  private void knock(String id) throws IOException {
    Peers peers = node.peers();
    peers.call(
        peers.find(id).orElseThrow(), "/peer/knock", new byte[0], Duration.ofMinutes(1), _ -> null);
  }

  private static int unnamedCall(URI url) throws IOException {
    return ((HttpURLConnection) url.resolve("/peer/status").toURL().openConnection(Proxy.NO_PROXY))
        .getResponseCode();
  }

  private Coordination join(String id, int port) throws IOException {
    String servers =
        founder.coordination().curator().getZookeeperClient().getCurrentConnectionString();
    var flags = CoordinationFlags.parse("--id=" + id, "--no-keeper", "--keepers=" + servers);
    Coordination member = Coordination.start(flags.resolve(folder, port));
    Eventually.holds(id, () -> node.peers().find(id).isPresent());
    return member;
  }
}
