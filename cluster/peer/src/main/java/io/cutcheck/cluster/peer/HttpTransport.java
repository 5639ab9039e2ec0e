package io.cutcheck.cluster.peer;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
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
 * One HTTP exchange with a peer. The JDK's blocking client has a timeout on every read, which its
 * newer one lacks, and it needs no more because large bodies are only ever pulled.
 */
public final class HttpTransport {
  /** For everything that goes over HTTP. A newer node may send keys that we don't know. */
  public static final ObjectMapper JSON =
      new ObjectMapper()
          .setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
          .disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES);

  private static final int CONNECT_MILLIS = 2000;

  /** Reads an answer's body. */
  public interface Reader<T> {
    T read(InputStream in) throws IOException;
  }

  /** The peer is alive, and said no. */
  public static final class Refused extends IOException {
    Refused(String message) {
      super(message);
    }
  }

  private final String authorization;
  private final SSLSocketFactory tls;

  HttpTransport(Optional<Credentials> credentials) {
    authorization = credentials.map(c -> "Bearer " + c.token(Role.PEER)).orElse(null);
    tls = credentials.map(c -> c.tls().getSocketFactory()).orElse(null);
  }

  /** A POST, or a GET if the body is null. */
  <T> T exchange(URI url, byte[] body, Duration silence, Reader<T> reader) throws IOException {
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
        throw new Refused(
            in == null ? "HTTP " + status : JSON.readTree(in).path("detail").asText());
      }
    }
    try (InputStream in = connection.getInputStream()) {
      return reader.read(in);
    }
  }
}
