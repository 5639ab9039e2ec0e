package io.cutcheck.cli;

import static io.cutcheck.cli.Ran.cutcheck;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cutcheck.cluster.security.Credentials;
import io.cutcheck.cluster.security.Role;
import io.cutcheck.cluster.security.Tls;
import io.cutcheck.testkit.RandomRuns;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLHandshakeException;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The HTTP port, for clients and peers. The ZooKeeper servers' ports have their own test. */
class SecuredClusterTest {
  @TempDir private static Path scratch;
  private static TestCluster cluster;
  private static Credentials ours;
  private static Credentials theirs;

  @BeforeAll
  static void start() throws Exception {
    cluster = TestCluster.secured(scratch.resolve("cluster"), 3);
    ours = cluster.credentials();
    assertThat(cutcheck("cluster", "credentials", "--dir", scratch.resolve("theirs")).exit())
        .isZero();
    theirs = Credentials.read(scratch.resolve("theirs"));
  }

  @AfterAll
  static void stop() {
    cluster.close();
  }

  @Test
  void theMainJobRunsAndLeavesNoSecretInLogsOrArguments() throws Exception {
    Path run = scratch.resolve("run");
    RandomRuns.tiny(1).writeTo(run);
    Path suite = Files.writeString(scratch.resolve("s.toml"), "[q]\nquery = 'definitely true'\n");
    for (Role role : List.of(Role.READ, Role.WRITE)) {
      Ran ran =
          cutcheck(
              "submit",
              run,
              "--server",
              cluster.servers(),
              "--suite",
              suite,
              "--wait",
              "--cacert",
              ours.authorityFile(),
              "--token-file",
              ours.tokenFile(role));
      assertThat(ran.exit() == 0).as("%s: %s", role, ran.err()).isEqualTo(role == Role.WRITE);
    }
    String visible = Files.readString(scratch.resolve("cluster/cluster.json"));
    for (int node = 0; node < 3; node++) {
      visible += cluster.node(node).log();
    }
    assertThat(visible).doesNotContain(Stream.of(Role.values()).map(ours::token).toList());
  }

  @ParameterizedTest
  @CsvSource({
    "GET, /v1/cluster, READ",
    "GET, /metrics, READ",
    "GET, /v1/runs/r/logs, READ",
    "POST, /v1/runs/r/queries, READ",
    "PUT, /v1/suites/x, WRITE",
    "PUT, /v1/runs/r, WRITE",
    "PUT, /v1/runs/r/checks/x, WRITE",
    "PUT, /v1/batches/b/checks/x, WRITE",
    "DELETE, /v1/runs/r, WRITE",
    "GET, /v1/suites/x/issues, READ",
    "PUT, /v1/suites/x/issues/i/resolve, WRITE",
    "PUT, /v1/suites/x/issues/i/mute, WRITE",
    "POST, /admin/init, ADMIN",
    "POST, /admin/rebuild, ADMIN",
    "PUT, /v1/cluster/drain, ADMIN",
    "DELETE, /v1/cluster/drain, ADMIN",
    "GET, /peer/status, PEER",
    "GET, /peer/files/r/0, PEER",
    "POST, /peer/knock, PEER"
  })
  void aCallNeedsATokenOfItsRole(String method, String path, Role needed) throws Exception {
    SSLContext tls = Tls.trusting(ours.authorityFile());
    URI url = cluster.url(1).resolve(path);
    assertThat(status(tls, method, url, null)).isEqualTo(401);
    assertThat(status(tls, method, url, theirs.token(Role.PEER))).isEqualTo(401);
    for (Role role : Role.values()) {
      int status = status(tls, method, url, ours.token(role));
      assertThat(status).isNotEqualTo(401);
      assertThat(status == 403).as("%s got %d", role, status).isEqualTo(role.compareTo(needed) < 0);
    }
  }

  @Test
  void noTokenGoesInPlainTextOrToAnotherCluster() throws Exception {
    URI plain = URI.create("http://" + cluster.url(0).getAuthority() + "/healthz");
    assertThatThrownBy(() -> status(ours.tls(), "GET", plain, null))
        .isInstanceOf(IOException.class);
    assertThatThrownBy(() -> status(theirs.tls(), "GET", cluster.url(0), theirs.token(Role.PEER)))
        .isInstanceOf(SSLHandshakeException.class);
  }

  private static int status(SSLContext tls, String method, URI url, String token) throws Exception {
    var request = HttpRequest.newBuilder(url).method(method, HttpRequest.BodyPublishers.noBody());
    if (token != null) {
      request.header("Authorization", "Bearer " + token);
    }
    try (HttpClient http = HttpClient.newBuilder().sslContext(tls).build()) {
      return http.send(request.build(), BodyHandlers.discarding()).statusCode();
    }
  }
}
