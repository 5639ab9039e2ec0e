package io.cutcheck.cli;

import static io.cutcheck.cli.Ran.cutcheck;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.cluster.security.Credentials;
import io.cutcheck.cluster.security.Role;
import io.cutcheck.testkit.CompanyAuthority;
import io.cutcheck.testkit.Eventually;
import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** A cluster moves to a company's authority while it runs. The certificates are made by openssl. */
@Execution(ExecutionMode.CONCURRENT)
class CompanyCertificatesTest {
  @TempDir private Path folder;
  private CompanyAuthority issuer;

  @Test
  void certificatesChangeWithoutAStopAndTheirNamesAreChecked() throws Exception {
    issuer = CompanyAuthority.create(folder);
    Path company = issuer.certificate();
    String nodes = issuer.issue("DNS:n1.ci.example.com,IP:127.0.0.1");
    try (var cluster = TestCluster.secured(folder.resolve("cluster"), 3)) {
      Path credentials = cluster.credentials().authorityFile().getParent();
      Path formerAuthority =
          Files.copy(credentials.resolve("ca.pem"), folder.resolve("former.pem"));
      assertThat(submit(cluster, cluster.servers(), company, "untrusted").exit()).isEqualTo(4);

      Files.writeString(credentials.resolve("node-names"), "*.ci.example.com\n");
      Files.writeString(
          credentials.resolve("ca.pem"),
          Files.readString(formerAuthority) + Files.readString(company));
      Files.writeString(credentials.resolve("node.pem"), nodes);
      for (URI node : cluster.urls()) {
        Eventually.holds(
            "the new certificate", () -> submit(cluster, "" + node, company, "during").exit() == 0);
      }
      Files.writeString(credentials.resolve("ca.pem"), Files.readString(company));

      // It must join servers that have not restarted since they had the former certificates.
      cluster.node(2).kill();
      cluster.node(2).start();
      cluster.awaitReady(2);
      cluster.node(0).kill();
      assertThat(submit(cluster, "" + cluster.url(2), company, "after").exit()).isZero();

      assertThat(submit(cluster, "" + cluster.url(2), formerAuthority, "former").exit())
          .isEqualTo(4);
      assertThat(
              submit(cluster, "https://localhost:" + cluster.url(2).getPort(), company, "misnamed")
                  .err())
          .contains("localhost");
      for (int port = cluster.keeperPort() + 4; port < cluster.keeperPort() + 8; port += 3) {
        assertThat(isLetIn(credentials, "DNS:n2.ci.example.com", port))
            .as("a node at %d", port)
            .isTrue();
        assertThat(isLetIn(credentials, "DNS:laptop.example.com", port))
            .as("another machine at %d", port)
            .isFalse();
      }
    }
  }

  private Ran submit(TestCluster cluster, String servers, Path authority, String name)
      throws IOException {
    Path scratch = Files.createTempDirectory(folder, name);
    Sample run = Sample.of(scratch, name, 1);
    Path suite =
        Files.writeString(
            scratch.resolve("true.toml"),
            "[always]\nquery = \"possibly true\"\nexpect = \"held\"\n");
    return cutcheck(
        "submit",
        run.tar(),
        "--suite",
        suite,
        "--wait",
        "--server",
        servers,
        "--cacert",
        authority,
        "--token-file",
        cluster.credentials().tokenFile(Role.WRITE));
  }

  /**
   * Whether a ZooKeeper server answers a machine that has the company's certificate for that name.
   */
  private boolean isLetIn(Path nodes, String name, int port) throws Exception {
    Path own = Files.createTempDirectory(folder, "machine");
    Credentials.create(own, List.of());
    Files.writeString(own.resolve("ca.pem"), Files.readString(nodes.resolve("ca.pem")));
    Files.writeString(own.resolve("node.pem"), issuer.issue(name));
    Files.writeString(own.resolve("node-names"), "*.example.com\n*.ci.example.com");
    try (Socket socket =
        Credentials.read(own).tls().getSocketFactory().createSocket("127.0.0.1", port)) {
      socket.getOutputStream().write("srvr".getBytes(UTF_8));
      return socket.getInputStream().read() > 0;
    } catch (IOException refused) {
      return false;
    }
  }
}
