package io.cutcheck.cluster.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import io.cutcheck.cluster.LoneServer;
import io.cutcheck.cluster.Neighbour;
import io.cutcheck.cluster.catalog.MemoryCatalog;
import io.cutcheck.cluster.coordination.Coordination;
import io.cutcheck.cluster.coordination.CoordinationFlags;
import io.cutcheck.cluster.peer.Member;
import io.cutcheck.testkit.Eventually;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Proxy;
import java.net.URL;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Whoever answers at a member's address does not count as that member, for a copy or anything. */
class OwnNameTest {
  private static final String PATH = "/peer/status";

  @TempDir private Path folder;
  private LoneServer founder;
  private Neighbour node;

  @BeforeEach
  void start() throws IOException {
    founder = LoneServer.start(folder);
    node = new Neighbour(founder, new MemoryCatalog(), folder, "node");
  }

  @AfterEach
  void stop() throws IOException {
    node.close();
    founder.close();
  }

  @Test
  void aNodeDoesNotAnswerForAMemberThatHadItsAddress() throws Exception {
    try (var _ = join("former", node.peers().self().url().getPort())) {
      assertThatThrownBy(() -> call("former")).hasMessageContaining("another node");
    }
  }

  /** As after a restart without --keepers, while the session of its last life goes on. */
  @Test
  void norDoesAMemberThatIsNowOfAnotherCluster() throws Exception {
    try (var other = LoneServer.start(folder.resolve("other"));
        var stray = new Neighbour(other, new MemoryCatalog(), folder.resolve("other"), "stray");
        var _ = join("stray", stray.peers().self().url().getPort())) {
      assertThatThrownBy(() -> call("stray")).hasMessageContaining("not in the caller's cluster");
    }
  }

  @Test
  void aMemberIsAnsweredThoughItNamesAnEarlierSession() throws Exception {
    try (var caller = new Neighbour(founder, new MemoryCatalog(), folder, "caller")) {
      Eventually.holds("the caller", () -> node.peers().find("caller").isPresent());
      Eventually.holds("the node", () -> caller.peers().find("node").isPresent());
      Member earlier = node.peers().self().inSession(1);
      assertThat(caller.peers().get(earlier, PATH, NodeStatus.class, Duration.ofMinutes(1)).ready())
          .isTrue();
    }
  }

  @Test
  void aCallThatNamesNobodyIsRefused() throws Exception {
    URL url = node.peers().self().url().resolve(PATH).toURL();
    assertThat(((HttpURLConnection) url.openConnection(Proxy.NO_PROXY)).getResponseCode())
        .isEqualTo(421);
  }

  @Test
  void aSuccessThatNamesNobodyIsNotBelieved() throws Exception {
    var other = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    other.createContext(PATH, call -> call.sendResponseHeaders(204, -1));
    other.start();
    try (var _ = join("former", other.getAddress().getPort())) {
      assertThatThrownBy(() -> call("former")).hasMessageContaining("another node");
    } finally {
      other.stop(0);
    }
  }

  private void call(String id) throws IOException {
    Member member = node.peers().find(id).orElseThrow();
    node.peers().call(member, PATH, null, Duration.ofMinutes(1), _ -> null);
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
