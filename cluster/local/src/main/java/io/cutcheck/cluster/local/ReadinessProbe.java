package io.cutcheck.cluster.local;

import io.cutcheck.cluster.security.Credentials;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.time.Duration;
import java.util.Optional;

/** Asks nodes whether they are ready. */
public final class ReadinessProbe implements AutoCloseable {
  private static final Duration TIMEOUT = Duration.ofSeconds(3);

  private final HttpClient http;

  public ReadinessProbe(Optional<Credentials> credentials) {
    HttpClient.Builder builder =
        HttpClient.newBuilder()
            .version(HttpClient.Version.HTTP_1_1)
            .proxy(HttpClient.Builder.NO_PROXY);
    credentials.map(Credentials::tls).ifPresent(builder::sslContext);
    http = builder.build();
  }

  public boolean isReady(URI node) throws InterruptedException {
    HttpRequest request = HttpRequest.newBuilder(node.resolve("/readyz")).timeout(TIMEOUT).build();
    try {
      return http.send(request, BodyHandlers.discarding()).statusCode() == 200;
    } catch (IOException e) {
      return false;
    }
  }

  @Override
  public void close() {
    http.shutdownNow();
  }
}
