package io.cutcheck.cluster.peer;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.cutcheck.cluster.security.Credentials;
import io.cutcheck.cluster.security.Role;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.ConnectException;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.URI;
import java.net.URLEncoder;
import java.time.Duration;
import java.util.Optional;
import javax.net.ssl.HttpsURLConnection;
import javax.net.ssl.SSLSocketFactory;

/**
 * Calls peers over HTTP or HTTPS. The JDK's blocking client has a timeout on every read, which its
 * newer one lacks, and it needs no more because large bodies are only ever pulled.
 *
 * <p>An address may lead to another node than the member that gave it, even to the caller. So a
 * call names the node that it is meant for, and an answer the node that it comes from.
 */
public final class HttpTransport implements Transport {
  public static final String TO = "Cutcheck-To";
  public static final String FROM = "Cutcheck-From-Node";

  /** The session in which the caller knows the callee, and its own. */
  public static final String TO_SESSION = "Cutcheck-To-Session";

  public static final String FROM_SESSION = "Cutcheck-From-Session";
  public static final int MISDIRECTED = 421;

  private static final int CONNECT_MILLIS = 2000;

  /** Most of its calls are the first to a peer, for which a network may have to find a way. */
  private static final int LARGE_CLUSTERS_CONNECT_MILLIS = 5000;

  private final Membership membership;
  private final String authorization;
  private final SSLSocketFactory tls;

  public HttpTransport(Optional<Credentials> credentials, Membership membership) {
    this.membership = membership;
    authorization = credentials.map(c -> "Bearer " + c.token(Role.PEER)).orElse(null);
    tls = credentials.map(c -> c.tls().getSocketFactory()).orElse(null);
  }

  @Override
  public <T> T exchange(
      Member peer, String path, byte[] body, Duration silence, BodyReader<T> reader)
      throws IOException {
    URI url = peer.url().resolve(path);
    var connection = (HttpURLConnection) url.toURL().openConnection(Proxy.NO_PROXY);
    if (tls != null && connection instanceof HttpsURLConnection secure) {
      secure.setSSLSocketFactory(tls);
      secure.setRequestProperty("Authorization", authorization);
    }
    connection.setRequestProperty(TO, nameOf(peer));
    connection.setRequestProperty(TO_SESSION, sessionOf(peer));
    connection.setRequestProperty(FROM_SESSION, sessionOf(membership.self()));
    connection.setInstanceFollowRedirects(false);
    int connectMillis =
        membership.list().size() < MemberIndex.LARGE
            ? CONNECT_MILLIS
            : LARGE_CLUSTERS_CONNECT_MILLIS;
    connection.setConnectTimeout((int) Math.min(connectMillis, silence.toMillis()));
    connection.setReadTimeout((int) silence.toMillis());
    if (body != null) {
      connection.setDoOutput(true);
      try (OutputStream out = connection.getOutputStream()) {
        out.write(body);
      }
    }
    int status = connection.getResponseCode();
    // An error may come before the node has looked at the call, and confirms nothing.
    String from = connection.getHeaderField(FROM);
    if (from == null ? status < 300 : !from.equals(nameOf(peer))) {
      connection.disconnect();
      throw new ConnectException(
          "another node may be answering at "
              + peer.url()
              + "; each needs an address of its own (--host, --port)");
    }
    if (status == MISDIRECTED) {
      connection.disconnect();
      throw new ConnectException(
          "the node at " + peer.url() + " is not in the caller's cluster now");
    }
    if (status >= 300) {
      try (InputStream in = connection.getErrorStream()) {
        throw new ErrorReply(
            status,
            in == null ? "HTTP " + status : HttpJson.MAPPER.readTree(in).path("detail").asText());
      }
    }
    try (InputStream in = connection.getInputStream()) {
      return reader.read(in);
    }
  }

  /** A node's id as a header's value. */
  public static String nameOf(Member node) {
    return URLEncoder.encode(node.id(), UTF_8);
  }

  public static String sessionOf(Member node) {
    return Long.toHexString(node.incarnation());
  }
}
