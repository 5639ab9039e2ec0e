package io.cutcheck.cluster.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cutcheck.testkit.CompanyAuthority;
import io.cutcheck.testkit.Eventually;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.FutureTask;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLServerSocket;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Who gets through a handshake with a node's port that demands a certificate. */
class TlsTest {
  @TempDir private Path folder;

  @Test
  void onlyNodesOfTheSameClusterGetIn() throws Exception {
    Credentials node = Credentials.create(folder.resolve("node"), List.of());
    Credentials stranger = Credentials.create(folder.resolve("stranger"), List.of());
    Files.writeString(stranger.authorityFile(), Files.readString(node.authorityFile()));

    assertThat(getsIn(Credentials.read(folder.resolve("node")).tls(), node)).isTrue();
    assertThat(getsIn(Credentials.read(folder.resolve("stranger")).tls(), node)).isFalse();
    assertThat(getsIn(Tls.trusting(node.authorityFile()), node))
        .as("with no certificate")
        .isFalse();
  }

  @Test
  void aCompanysAuthorityNeedsTheNodesNames() throws Exception {
    Path node = issue(CompanyAuthority.create(folder), "n1.ci.example.com", "");
    assertThatThrownBy(() -> Credentials.read(node)).hasMessageContaining("node-names must list");

    Files.writeString(node.resolve("node-names"), "*.example.com");
    assertThatThrownBy(() -> Credentials.read(node).requireAcceptable())
        .hasMessageContaining("is not a node's");
  }

  @Test
  void theCompanysOtherMachinesStayOutUntilTheirNamesAreListed() throws Exception {
    var company = CompanyAuthority.create(folder);
    Path home = issue(company, "n1.ci.example.com", "*.ci.example.com");
    Credentials node = Credentials.read(home);
    Path peer = issue(company, "n2.ci.example.com", "*.ci.example.com");
    SSLContext laptop =
        Credentials.read(issue(company, "laptop.example.com", "*.ci.example.com")).tls();

    assertThat(getsIn(Credentials.read(peer).tls(), node)).isTrue();
    assertThat(getsIn(laptop, node)).isFalse();
    Files.writeString(home.resolve("node-names"), "*.ci.example.com\nlap*.example.com");
    Eventually.holds("the new names, without a restart", () -> getsIn(laptop, node));
  }

  private Path issue(CompanyAuthority company, String name, String nodeNames) throws Exception {
    Path home = folder.resolve(name);
    Credentials.create(home, List.of());
    Files.writeString(home.resolve("ca.pem"), Files.readString(company.certificate()));
    Files.writeString(home.resolve("node.pem"), company.issue("IP:127.0.0.1,DNS:" + name));
    Files.writeString(home.resolve("node-names"), nodeNames);
    return home;
  }

  private static boolean getsIn(SSLContext client, Credentials node) throws Exception {
    try (var port =
        (SSLServerSocket)
            node.tls()
                .getServerSocketFactory()
                .createServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      port.setNeedClientAuth(true);
      Thread.ofVirtual()
          .start(
              new FutureTask<Void>(
                  () -> {
                    try (Socket accepted = port.accept()) {
                      accepted.getOutputStream().write(1);
                    }
                    return null;
                  }));
      try (Socket socket =
          client.getSocketFactory().createSocket("127.0.0.1", port.getLocalPort())) {
        return socket.getInputStream().read() == 1;
      } catch (IOException refused) {
        return false;
      }
    }
  }
}
