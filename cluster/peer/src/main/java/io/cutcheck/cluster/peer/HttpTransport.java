package io.cutcheck.cluster.peer;

import io.cutcheck.cluster.security.Credentials;
import io.cutcheck.cluster.security.Role;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.URI;
import java.time.Duration;
import java.util.Optional;
import javax.net.ssl.HttpsURLConnection;
import javax.net.ssl.SSLSocketFactory;

/**
 * Calls peers over HTTP or HTTPS. The JDK's blocking client has a timeout on every read, which its
 * newer one lacks, and it needs no more because large bodies are only ever pulled.
 */
public final class HttpTransport implements Transport {
  private static final int CONNECT_MILLIS = 2000;

  private final String authorization;
  private final SSLSocketFactory tls;

  public HttpTransport(Optional<Credentials> credentials) {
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
    connection.setInstanceFollowRedirects(false);
    connection.setConnectTimeout((int) Math.min(CONNECT_MILLIS, silence.toMillis()));
    connection.setReadTimeout((int) silence.toMillis());
    if (body != null) {
      connection.setDoOutput(true);
      try (OutputStream out = connection.getOutputStream()) {
        out.write(body);
      }
    }
    int status = connection.getResponseCode();
    if (status >= 300) {
      try (InputStream in = connection.getErrorStream()) {
        throw new ErrorReply(
            in == null ? "HTTP " + status : HttpJson.MAPPER.readTree(in).path("detail").asText());
      }
    }
    try (InputStream in = connection.getInputStream()) {
      return reader.read(in);
    }
  }
}
