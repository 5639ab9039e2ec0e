package io.cutcheck.cluster.zookeeper;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cutcheck.previous.coordination.Coordination;
import io.cutcheck.previous.coordination.CoordinationFlags;
import io.cutcheck.cluster.security.Credentials;
import io.cutcheck.cluster.security.Role;
import io.cutcheck.cluster.security.Tls;
import io.cutcheck.testkit.Eventually;
import java.io.IOException;
import java.net.Socket;
import java.net.SocketException;
import java.net.SocketTimeoutException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocket;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** Each of a server's four ports lets in the cluster's own certificate and nothing else. */
@Execution(ExecutionMode.CONCURRENT)
class StrangerTest {
  private static final byte TLS_ALERT = 21;

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path folder;

  @Test
  void everyPortRefusesStrangersAndTheClusterCarriesOn() throws Exception {
    Path secrets = folder.resolve("ours");
    Credentials ours = Credentials.create(secrets, List.of());
    SSLContext anonymous = Tls.trusting(ours.authorityFile());
    SSLContext forged = forgedIdentity(ours);
    StatusProtocol statuses = new StatusProtocol(Optional.of(ours));
    try (TestEnsemble servers = TestEnsemble.of(folder, 3, "--credentials", secrets.toString())) {
      servers.start(0, 1, 2);
      String[] flags = {
        "--credentials", "" + secrets, "--no-keeper", "--keepers", servers.connectString(0, 1, 2)
      };
      try (Coordination node =
          Coordination.start(CoordinationFlags.parse(flags).resolve(folder, 2))) {
        Eventually.holds("all to join", () -> node.members().list().size() == 4);
        int leader = servers.leader(statuses); // Only a leader opens its quorum port.
        for (int offset = 0; offset < ServerAddress.PORTS; offset++) {
          int port = servers.address(leader).port() + offset;
          assertThat(admits(ours.tls(), port, 1_000)).as("a node, on port +%d", offset).isTrue();
          assertThat(admits(anonymous, port, 20_000))
              .as("no certificate, on port +%d", offset)
              .isFalse();
          assertThat(admits(forged, port, 20_000))
              .as("a forged one, on port +%d", offset)
              .isFalse();
          assertRefusesPlainText(port);
        }
        servers.kill(leader);
        Eventually.holds("the leader to be missed", () -> node.members().list().size() == 3);
      }
      for (int index = 0; index < 3; index++) {
        assertThat(servers.get(index).log()).doesNotContain(ours.token(Role.PEER), "PRIVATE KEY");
      }
    }
  }

  /** The server that comes back needs three of the leader's ports, and the node the fourth. */
  @Test
  void idleConnectionsKeepNeitherANodeNorAServerOut() throws Exception {
    Path secrets = folder.resolve("ours");
    StatusProtocol statuses =
        new StatusProtocol(Optional.of(Credentials.create(secrets, List.of())));
    ExecutorService strangers = Executors.newVirtualThreadPerTaskExecutor();
    try (TestEnsemble servers = TestEnsemble.of(folder, 3, "--credentials", secrets.toString())) {
      servers.start(0, 1, 2);
      int leader = servers.leader(statuses);
      int follower = (leader + 1) % 3;
      Eventually.holds("a quorum without it", () -> follows(statuses, servers, (leader + 2) % 3));
      servers.kill(follower);
      for (int i = 0; i < 200 * ServerAddress.PORTS; i++) {
        int port = servers.address(leader).port() + i % ServerAddress.PORTS;
        strangers.submit(() -> idleOn(port));
      }
      servers.start(follower);
      Eventually.holds(
          "the ZooKeeper server to be back", () -> follows(statuses, servers, follower));
      SSLContext ours = Credentials.read(secrets).tls();
      for (int i = 0; i < 10; i++) {
        assertThat(admits(ours, servers.address(leader).port(), 100)).as("a node").isTrue();
      }
    } finally {
      strangers.shutdownNow();
    }
  }

  private static boolean follows(StatusProtocol statuses, TestEnsemble servers, int index) {
    return statuses.ask(servers.address(index)).orElseThrow().phase()
        == ServerStatus.Phase.FOLLOWING;
  }

  /** Says nothing, and calls again whenever it is thrown out. */
  private static Void idleOn(int port) throws InterruptedException {
    while (true) {
      try (Socket socket = new Socket("127.0.0.1", port)) {
        socket.getInputStream().readAllBytes();
      } catch (IOException thrownOut) {
        Thread.sleep(100);
      }
      Thread.sleep(100);
    }
  }

  /** It trusts our nodes, and shows a certificate from another authority of the same name. */
  private SSLContext forgedIdentity(Credentials ours) throws IOException {
    Path theirs = folder.resolve("theirs");
    Files.write(
        Credentials.create(theirs, List.of()).authorityFile(),
        Files.readAllBytes(ours.authorityFile()));
    return Credentials.read(theirs).tls();
  }

  /** In TLS 1.3 a client learns of its refusal only when it reads. */
  private static boolean admits(SSLContext identity, int port, int waitMillis) throws IOException {
    try (var socket = (SSLSocket) identity.getSocketFactory().createSocket("127.0.0.1", port)) {
      socket.setSoTimeout(20_000);
      socket.startHandshake();
      socket.setSoTimeout(waitMillis);
      socket.getInputStream().read();
      return true;
    } catch (SocketTimeoutException stillOpen) {
      return true;
    } catch (IOException refused) {
      return false;
    }
  }

  private static void assertRefusesPlainText(int port) throws IOException {
    try (Socket socket = new Socket("127.0.0.1", port)) {
      socket.setSoTimeout(20_000);
      socket.getOutputStream().write("srvr\r\n".repeat(20).getBytes(UTF_8));
      assertThat(socket.getInputStream().read()).as("port %d", port).isIn(-1, (int) TLS_ALERT);
    } catch (SocketException reset) {
      assertThat(reset).hasMessageContaining("reset");
    }
  }

  @Test
  void beyondLoopbackANodeNeedsCredentialsOrToBeToldThatItHasNone() throws Exception {
    assertThat(CoordinationFlags.parse().resolve(folder, 1).listen().isLoopbackAddress()).isTrue();
    for (String flag : List.of("--listen=0.0.0.0", "--host=192.0.2.1")) {
      assertThatThrownBy(() -> CoordinationFlags.parse(flag).resolve(folder, 1))
          .hasMessageContaining("--credentials")
          .hasMessageContaining("--insecure");
    }
    assertThatThrownBy(
            () ->
                CoordinationFlags.parse("--listen=127.0.0.1", "--host=192.0.2.1")
                    .resolve(folder, 1))
        .hasMessageContaining("a ZooKeeper server's --host");
    var open =
        CoordinationFlags.parse("--listen=0.0.0.0", "--host=a", "--insecure").resolve(folder, 1);
    assertThat(open.url()).hasToString("http://a:1");
  }

  @Test
  void secretsAreTheOwnersAloneAndNeverOverwritten() throws Exception {
    Credentials made = Credentials.create(folder, List.of("*.example.com", "192.0.2.1"));
    for (Role role : Role.values()) {
      assertThat(Credentials.read(folder).roleOf(made.token(role))).contains(role);
      assertThat(Files.getPosixFilePermissions(made.tokenFile(role)))
          .allMatch(p -> p.name().startsWith("OWNER"));
    }
    assertThat(made.roleOf("")).isEmpty();
    assertThatThrownBy(() -> Credentials.create(folder, List.of())).hasMessageContaining("already");
  }
}
