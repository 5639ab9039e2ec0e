package io.cutcheck.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.net.Socket;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A node without tokens, as {@code cutcheck view} also runs, must be out of a web page's reach. */
class ForeignHostTest {
  @TempDir private static Path folder;
  private static TestCluster cluster;

  @BeforeAll
  static void up() throws Exception {
    cluster = TestCluster.up(folder, 1, "--allow-host=ci.example.com,proxy.example.com:8443");
  }

  @AfterAll
  static void down() {
    cluster.close();
  }

  @Test
  void aPageOfAnotherSiteIsRefused() throws Exception {
    String own = "Host: 127.0.0.1:" + cluster.url(0).getPort();
    assertThat(statusLine("Host: rebound.example.com")).contains("403");
    assertThat(statusLine("Host: 127.0.0.1.example.com")).contains("403");
    assertThat(statusLine(own + "\r\nOrigin: https://other.example.com")).contains("403");
    assertThat(statusLine(own + "\r\nOrigin: null")).contains("403");
    assertThat(statusLine(own + "\r\nOrigin: " + cluster.url(0))).contains("200");
    assertThat(statusLine("Host: localhost:1")).contains("200");
    assertThat(statusLine("Host: [::1]:1")).contains("200");
    assertThat(statusLine("Host: CI.example.com:80")).contains("200");
  }

  @Test
  void soIsOneOnAnotherPortOfAnAllowedHost() throws Exception {
    String direct = "Host: ci.example.com:" + cluster.url(0).getPort() + "\r\nOrigin: ";
    String proxied = "Host: 127.0.0.1:" + cluster.url(0).getPort() + "\r\nOrigin: ";

    assertThat(statusLine(direct + "http://ci.example.com:8080")).contains("403");
    assertThat(statusLine(direct + "http://ci.example.com")).contains("403");
    assertThat(statusLine(proxied + "http://ci.example.com:8080")).contains("403");
    assertThat(statusLine(proxied + "https://proxy.example.com")).contains("403");
    assertThat(statusLine(proxied + "https://ci.example.com\r\nSec-Fetch-Site: cross-site"))
        .contains("403");

    assertThat(statusLine(proxied + "https://ci.example.com")).contains("200");
    assertThat(statusLine("Host: proxy.example.com\r\nOrigin: https://proxy.example.com:8443"))
        .contains("200");
  }

  @Test
  void aMalformedRequestIsNotQuotedInTheLog() throws Exception {
    assertThat(statusLine("Host: localhost\r\nHost: graffiti")).contains("400");
    assertThat(statusLine("Host: graffiti:x")).contains("400");

    assertThat(cluster.node(0).log()).doesNotContain("graffiti");
  }

  private static String statusLine(String headers) throws Exception {
    try (var socket = new Socket(cluster.url(0).getHost(), cluster.url(0).getPort())) {
      socket
          .getOutputStream()
          .write(("GET /v1/runs HTTP/1.1\r\n" + headers + "\r\n\r\n").getBytes(UTF_8));
      return new String(socket.getInputStream().readNBytes(12), UTF_8);
    }
  }
}
