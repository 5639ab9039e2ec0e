package io.cutcheck.cluster.local;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.cluster.security.Credentials;
import io.cutcheck.cluster.security.Role;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/** Asks nodes whether they are ready, and tells new ones to become so. */
public final class ReadinessProbe implements AutoCloseable {
  private static final Duration TIMEOUT = Duration.ofSeconds(3);

  private static final Duration INIT_TIMEOUT = Duration.ofMinutes(1);
  private static final String STOPPED = "cluster rebuild";

  private final HttpClient http;
  private final Optional<Credentials> credentials;

  public ReadinessProbe(Optional<Credentials> credentials) {
    this.credentials = credentials;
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
   * catalog, or founds it.
   */
  public Optional<String> whyAwaitsOperator(URI node) throws IOException, InterruptedException {
    Optional<String> body =
        ask(node)
            .map(HttpResponse::body)
            .filter(it -> it.contains(STOPPED) || it.contains(Unavailable.NOT_FOUNDED));
    return body.isEmpty()
        ? body
        : Optional.of(new ObjectMapper().readTree(body.get()).path("detail").asText());
  }

  boolean hasStarted(URI node) throws IOException, InterruptedException {
    return isReady(node) || whyAwaitsOperator(node).isPresent();
  }

  /** Whether it is ready, or waits for a rebuild. */
  boolean hasLeftBlank(URI node) throws IOException, InterruptedException {
    return isReady(node) || whyAwaitsOperator(node).filter(it -> it.contains(STOPPED)).isPresent();
  }

  /** Whether the cluster serves now, or is refused because a node has another's data. */
  boolean init(URI node) throws InterruptedException {
    HttpRequest.Builder request =
        HttpRequest.newBuilder(node.resolve("/admin/init"))
            .timeout(INIT_TIMEOUT)
            .POST(HttpRequest.BodyPublishers.noBody());
    credentials.ifPresent(it -> request.header("Authorization", "Bearer " + it.token(Role.ADMIN)));
    return send(request).filter(it -> it.statusCode() == 200 || it.statusCode() == 409).isPresent();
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
    return send(HttpRequest.newBuilder(node.resolve("/readyz")).timeout(TIMEOUT));
  }

  private Optional<HttpResponse<String>> send(HttpRequest.Builder request)
      throws InterruptedException {
    try {
      return Optional.of(http.send(request.build(), BodyHandlers.ofString()));
    } catch (IOException e) {
      return Optional.empty();
    }
  }

  @Override
  public void close() {
    http.shutdownNow();
  }
}
