package io.cutcheck.cluster.local;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.cluster.security.Credentials;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.time.Duration;
import java.util.List;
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
    return ask(node).filter(answer -> answer.statusCode() == 200).isPresent();
  }

  /**
   * What the node says, if that is that it will not be ready until an operator rebuilds the
   * catalog.
   */
  public Optional<String> whyAwaitsRebuild(URI node) throws IOException, InterruptedException {
    Optional<String> body =
        ask(node).map(HttpResponse::body).filter(it -> it.contains("cluster rebuild"));
    return body.isEmpty()
        ? body
        : Optional.of(new ObjectMapper().readTree(body.get()).path("detail").asText());
  }

  boolean isAnyUpgrading(List<URI> nodes) throws InterruptedException {
    for (URI node : nodes) {
      if (ask(node).filter(answer -> answer.body().contains(Unavailable.UPGRADING)).isPresent()) {
        return true;
      }
    }
    return false;
  }

  private Optional<HttpResponse<String>> ask(URI node) throws InterruptedException {
    HttpRequest request = HttpRequest.newBuilder(node.resolve("/readyz")).timeout(TIMEOUT).build();
    try {
      return Optional.of(http.send(request, BodyHandlers.ofString()));
    } catch (IOException e) {
      return Optional.empty();
    }
  }

  @Override
  public void close() {
    http.shutdownNow();
  }
}
