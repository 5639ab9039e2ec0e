package io.cutcheck.cluster.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublisher;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandler;
import java.net.http.HttpResponse.BodyHandlers;
import java.net.http.HttpResponse.BodySubscribers;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.security.cert.CertificateException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import javax.net.ssl.SSLContext;

/** Sends a call to the nodes in turn until one answers it. Every call is safe to repeat. */
final class RetryingSender implements AutoCloseable {
  private static final Duration PROBE_EVERY = Duration.ofSeconds(2);
  private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(4);
  private static final Duration SHUN = Duration.ofSeconds(5);
  private static final Duration LONGEST_CALL = Duration.ofMinutes(30);

  private final List<URI> urls;
  private final String token;
  private final Duration patience;
  private final HttpClient http;
  private final AtomicInteger turn =
      new AtomicInteger(ThreadLocalRandom.current().nextInt(1 << 20));
  private final Map<URI, Long> failedAtNanos = new ConcurrentHashMap<>();

  /** The first failure since a call was last served, or null. */
  private final AtomicReference<Long> failingSinceNanos = new AtomicReference<>();

  RetryingSender(List<URI> urls, String token, SSLContext tls, Duration patience) {
    if (urls.isEmpty()) {
      throw new IllegalArgumentException("no server");
    }
    this.urls = List.copyOf(urls);
    this.token = token;
    this.patience = patience;
    var builder =
        HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).connectTimeout(PROBE_TIMEOUT);
    this.http = (tls == null ? builder : builder.sslContext(tls)).build();
  }

  /**
   * The first answer that is not a server's failure. Gives up once no call at all has been served
   * for the length of the patience, so a cluster that is merely overloaded is waited for.
   */
  HttpResponse<byte[]> send(String method, String path, BodyPublisher body)
      throws ClusterException, InterruptedException {
    return send(method, path, body, BodyHandlers.ofByteArray());
  }

  /** A GET whose body, if it succeeds, goes to the file. */
  HttpResponse<byte[]> download(String path, Path file)
      throws ClusterException, InterruptedException {
    return send(
        "GET",
        path,
        BodyPublishers.noBody(),
        answer ->
            answer.statusCode() != 200
                ? BodySubscribers.ofByteArray()
                : BodySubscribers.mapping(
                    BodySubscribers.ofFile(
                        file,
                        StandardOpenOption.WRITE,
                        StandardOpenOption.CREATE,
                        StandardOpenOption.TRUNCATE_EXISTING),
                    _ -> new byte[0]));
  }

  private HttpResponse<byte[]> send(
      String method, String path, BodyPublisher body, BodyHandler<byte[]> reader)
      throws ClusterException, InterruptedException {
    long start = System.nanoTime();
    for (int attempt = 1; ; attempt++) {
      URI server = next();
      ClusterException failure;
      long pauseMillis = attempt < Math.min(urls.size(), 3) ? 0 : 300;
      try {
        HttpResponse<byte[]> response = exchange(server, method, path, body, reader);
        int status = response.statusCode();

        if (status < 500 && status != 408 && status != 429) {
          failingSinceNanos.set(null);
          return response;
        }
        failure = new ClusterException(status, server + ": " + ClusterClient.detail(response));
        if (pauseMillis > 0) {
          pauseMillis = 1000 * response.headers().firstValueAsLong("Retry-After").orElse(1);
        }
      } catch (IOException e) {
        failedAtNanos.put(server, System.nanoTime());
        failure = new ClusterException(0, server + " does not answer: " + e);
        if (isRefusedCertificate(e)) {
          throw failure;
        }
      }
      long now = System.nanoTime();
      long failing = now - failingSinceNanos.updateAndGet(since -> since == null ? now : since);
      boolean dead = failing > patience.toNanos() && attempt >= Math.min(urls.size(), 3);
      if (dead || now - start > Math.max(patience.toNanos(), LONGEST_CALL.toNanos())) {
        throw failure;
      }
      Thread.sleep((long) (pauseMillis * ThreadLocalRandom.current().nextDouble(0.75, 1.25)));
    }
  }

  /** Waiting would not mend that. */
  private static boolean isRefusedCertificate(Throwable failure) {
    return failure != null
        && (failure instanceof CertificateException || isRefusedCertificate(failure.getCause()));
  }

  private URI next() {
    URI server = null;
    for (int i = 0; i <= urls.size(); i++) {
      server = urls.get(Math.floorMod(turn.getAndIncrement(), urls.size()));
      Long failed = failedAtNanos.get(server);
      if (failed == null || System.nanoTime() - failed > SHUN.toNanos()) {
        break;
      }
    }
    return server;
  }

  /** A call may rightly take minutes, so a frozen node is told from a busy one by probing it. */
  private HttpResponse<byte[]> exchange(
      URI server, String method, String path, BodyPublisher body, BodyHandler<byte[]> reader)
      throws IOException, InterruptedException {
    var request = HttpRequest.newBuilder(server.resolve(path)).method(method, body);
    if (token != null) {
      request.header("Authorization", "Bearer " + token);
    }
    var answer = http.sendAsync(request.build(), reader);
    try {
      for (long i = LONGEST_CALL.dividedBy(PROBE_EVERY); i > 0; i--) {
        try {
          return answer.get(PROBE_EVERY.toMillis(), MILLISECONDS);
        } catch (TimeoutException slow) {
          var probe = HttpRequest.newBuilder(server.resolve("/healthz")).timeout(PROBE_TIMEOUT);
          http.send(probe.build(), BodyHandlers.discarding());
        }
      }
      throw new IOException("no answer in " + LONGEST_CALL.toMinutes() + " minutes");
    } catch (ExecutionException e) {
      throw e.getCause() instanceof IOException io ? io : new IOException(e.getCause());
    } finally {
      answer.cancel(true);
    }
  }

  @Override
  public void close() {
    http.shutdownNow();
  }
}
