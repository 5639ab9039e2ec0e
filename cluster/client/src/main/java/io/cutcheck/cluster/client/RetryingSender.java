package io.cutcheck.cluster.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.cutcheck.cluster.common.ApiHeaders;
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
import java.net.http.HttpTimeoutException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.security.cert.CertificateException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicReference;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;

/** Sends a call to one node after another until one answers it. Every call is safe to repeat. */
final class RetryingSender implements AutoCloseable {
  private static final Duration LOOK_EVERY = Duration.ofMillis(250);
  private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(4);

  /**
   * A call leaves a node that has answered no probe for so long. Each time that it does, it allows
   * the next as much more, so that it also ends on a cluster that is merely slow.
   */
  private static final Duration SILENCE = Duration.ofMillis(2500);

  /** Repeating a call with no larger body costs little, so it allows half as much. */
  private static final int CHEAP_BYTES = 1 << 20;

  private static final int MOST_SILENCES = 8;
  private static final Duration LONGEST_CALL = Duration.ofMinutes(30);

  private static final int MOST_EARLIER_FAILURES = 32;

  /**
   * For a first attempt, beyond its {@code wait}. A call may rightly take longer, so that grows.
   */
  static final Duration FIRST_DEADLINE = Duration.ofSeconds(35);

  private static final int DEADLINE_GROWTH = 4;

  /**
   * An upload first looks for a node at which it would wait for less than this, and then for twice
   * as long at each that it passes over. So it finds a short line if there is one, and is never put
   * off for long.
   */
  private static final Duration FIRST_WAIT = Duration.ofSeconds(1);

  private static final Duration LONGEST_WAIT = Duration.ofSeconds(64);

  /** Sending a large upload again costs more than waiting for a node that is short of CPU. */
  private static final int BYTES_A_SILENT_MILLISECOND = 10_000;

  private static final Pattern WAIT = Pattern.compile("[?&]wait=(\\d{1,9})");
  private static final String POSITION = "/v1/cluster/position";
  private static final ObjectMapper JSON = new ObjectMapper();

  /**
   * @param within how long an upload will wait at this node, or null if it has no other
   */
  private record Manner(boolean early, Duration within) {}

  private final ServerChoice servers;
  private final UploadTimes uploadTimes = new UploadTimes();
  private final String token;
  private final Duration patience;
  private final Duration firstDeadline;
  private final HttpClient http;
  private final ReceiptExchange receipts;
  private volatile boolean warm;

  /** The first failure since a call was last served, or null. */
  private final AtomicReference<Long> failingSinceNanos = new AtomicReference<>();

  RetryingSender(List<URI> urls, String token, SSLContext tls, Duration patience) {
    this(urls, token, tls, patience, FIRST_DEADLINE);
  }

  RetryingSender(
      List<URI> urls, String token, SSLContext tls, Duration patience, Duration firstDeadline) {
    this(urls, token, tls, patience, firstDeadline, ReceiptStore.inMemory());
  }

  RetryingSender(
      List<URI> urls,
      String token,
      SSLContext tls,
      Duration patience,
      Duration firstDeadline,
      ReceiptStore store) {
    if (urls.isEmpty()) {
      throw new IllegalArgumentException("no server");
    }
    this.receipts = new ReceiptExchange(store);
    this.token = token;
    this.patience = patience;
    this.firstDeadline = firstDeadline;
    var builder =
        HttpClient.newBuilder()
            .version(HttpClient.Version.HTTP_1_1)
            .connectTimeout(CONNECT_TIMEOUT);
    this.http = (tls == null ? builder : builder.sslContext(tls)).build();
    this.servers = new ServerChoice(urls, http);
  }

  /**
   * The first answer that is not a server's failure. Gives up once no call at all has been served
   * for the length of the patience, so a cluster that is merely overloaded is waited for.
   */
  HttpResponse<byte[]> send(String method, String path, BodyPublisher body)
      throws ClusterException, InterruptedException {
    return send(method, path, body, BodyHandlers.ofByteArray(), false);
  }

  /** The same for an upload that is to be answered as soon as it is stored. */
  HttpResponse<byte[]> sendEarly(String method, String path, BodyPublisher body)
      throws ClusterException, InterruptedException {
    return send(method, path, body, BodyHandlers.ofByteArray(), true);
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
                    _ -> file.toFile().length() == 0 ? new byte[0] : "{}".getBytes(UTF_8)),
        false);
  }

  private HttpResponse<byte[]> send(
      String method, String path, BodyPublisher body, BodyHandler<byte[]> reader, boolean early)
      throws ClusterException, InterruptedException {
    long start = System.nanoTime();
    int silences = 0;
    // A rebuild takes as long as the archive does to read.
    Duration allowed = path.startsWith("/admin/") ? LONGEST_CALL : firstDeadline;
    long excusedUntil = start;
    Duration within = early && servers.size() > 1 ? FIRST_WAIT : null;
    ServerHealth server = null;
    Map<String, ClusterException> earlier = new LinkedHashMap<>();
    for (int attempt = 1; ; attempt++) {
      server = servers.next(early, server);
      AttemptDeadline deadline = deadline(allowed.plus(waitOf(path)), within, body);
      ClusterException failure;
      long pauseMillis = attempt < Math.min(servers.size(), 3) ? 0 : 300;
      try {
        HttpResponse<byte[]> response =
            attempt(
                server,
                allowedSilence(silences, body),
                deadline,
                method,
                path,
                body,
                reader,
                new Manner(early, within));
        int status = response.statusCode();

        if (status < 500 && status != 408 && status != 429) {
          failingSinceNanos.set(null);
          warm = true;
          if (early && status < 300) {
            uploadTimes.add(body.contentLength(), deadline.age());
          }
          return response;
        }
        failure =
            new ClusterException(status, server.url() + ": " + ClusterClient.detail(response));
        if (pauseMillis > 0) {
          pauseMillis =
              Math.min(1000 * secondsToWait(response), Math.max(1000, patience.toMillis()));
        }
      } catch (AttemptDeadline.Behind _) {
        while (within.compareTo(deadline.age()) < 0) {
          within = within.multipliedBy(2);
        }
        server.isBehindBy(within);
        within = within.multipliedBy(2);
        attempt--;
        continue;
      } catch (ClusterException e) {
        throw e;
      } catch (IOException e) {
        server.failed();
        if (e instanceof AttemptDeadline.Passed) {
          allowed = allowed.multipliedBy(DEADLINE_GROWTH);
          excusedUntil = System.nanoTime() + allowed.toNanos();
        }
        silences += e instanceof HttpTimeoutException ? 1 : 0;
        failure = new ClusterException(0, server.url() + " does not answer: " + e);
        if (isRefusedCertificate(e)) {
          throw failure;
        }
      } finally {
        server.openUploads().addAndGet(early ? -1 : 0);
      }
      long now = System.nanoTime();
      // While an attempt that was given up may go on, that can be why the next is refused.
      long failing =
          now - excusedUntil < 0
              ? 0
              : now - failingSinceNanos.updateAndGet(since -> since == null ? now : since);
      boolean dead = failing > patience.toNanos() && attempt >= Math.min(servers.size(), 3);
      if (dead || now - start > Math.max(patience.toNanos(), LONGEST_CALL.toNanos())) {
        earlier.values().forEach(failure::addSuppressed);
        throw failure;
      }
      if (earlier.size() < MOST_EARLIER_FAILURES) {
        earlier.putIfAbsent(failure.getMessage(), failure);
      }
      Thread.sleep((long) (pauseMillis * ThreadLocalRandom.current().nextDouble(0.75, 1.25)));
    }
  }

  private AttemptDeadline deadline(Duration allowed, Duration within, BodyPublisher body) {
    if (within == null) {
      return new AttemptDeadline(allowed);
    }
    return new AttemptDeadline(
        allowed.plus(within),
        age ->
            within.compareTo(LONGEST_WAIT) < 0
                && age.compareTo(within) > 0
                && uploadTimes.isOverdue(body.contentLength(), age));
  }

  /** A proxy may send a date instead, which is by another clock than ours. */
  private static long secondsToWait(HttpResponse<?> response) {
    return response
        .headers()
        .firstValue("Retry-After")
        .filter(it -> it.matches("\\d{1,9}"))
        .map(Long::valueOf)
        .orElse(1L);
  }

  private static Duration waitOf(String path) {
    Matcher wait = WAIT.matcher(path);
    return Duration.ofSeconds(wait.find() ? Long.parseLong(wait.group(1)) : 0);
  }

  /** An answer with no stated length ends with its connection, wherever that is cut. */
  private static HttpResponse<byte[]> whole(HttpResponse<byte[]> answer) throws IOException {
    boolean isFramed =
        Stream.of("Content-Length", "Transfer-Encoding")
            .anyMatch(name -> answer.headers().firstValue(name).isPresent());
    if (answer.statusCode() < 300
        && answer.statusCode() != 204
        && (answer.body().length == 0 || !isFramed && !JSON.readTree(answer.body()).isObject())) {
      throw new IOException("the answer is cut short");
    }
    return answer;
  }

  /** Waiting would not mend that. */
  private static boolean isRefusedCertificate(Throwable failure) {
    return failure != null
        && (failure instanceof CertificateException || isRefusedCertificate(failure.getCause()));
  }

  /** With nowhere else to go, there is less reason to hurry. */
  private Duration allowedSilence(int silences, BodyPublisher body) {
    boolean cheap = body.contentLength() >= 0 && body.contentLength() <= CHEAP_BYTES;
    if (cheap && warm && silences == 0 && servers.size() > 1) {
      return SILENCE.dividedBy(2);
    }
    return SILENCE
        .multipliedBy(Math.min(MOST_SILENCES, silences + (servers.size() == 1 ? 2 : 1)))
        .plusMillis(
            cheap
                ? 0
                : Math.min(SILENCE.toMillis(), body.contentLength() / BYTES_A_SILENT_MILLISECOND));
  }

  /**
   * A call that writes says at which position of the catalog it is sent. If it is held back on its
   * way, and given up, it then undoes nothing that is done meanwhile.
   */
  private HttpResponse<byte[]> attempt(
      ServerHealth server,
      Duration allowedSilence,
      AttemptDeadline deadline,
      String method,
      String path,
      BodyPublisher body,
      BodyHandler<byte[]> reader,
      Manner manner)
      throws IOException, InterruptedException {
    var request = request(server, path).method(method, deadline.watching(body));
    if (manner.early) {
      request.header("Prefer", ApiHeaders.RESPOND_ASYNC);
    }
    if (!method.equals("GET") && path.startsWith("/v1/")) {
      HttpResponse<byte[]> position = position(server, allowedSilence, deadline, manner.within);
      if (position.statusCode() != 200) {
        return position;
      }
      request.header(ApiHeaders.SENT_AT, JSON.readTree(position.body()).path("position").asText());
    }
    return exchange(server, allowedSilence, deadline, request, reader);
  }

  /** For an upload, it also asks whether the node is behind. One that is slow to answer is. */
  private HttpResponse<byte[]> position(
      ServerHealth server, Duration allowedSilence, AttemptDeadline deadline, Duration within)
      throws IOException, InterruptedException {
    if (within == null || within.compareTo(LONGEST_WAIT) >= 0) {
      return exchange(
          server, allowedSilence, deadline, request(server, POSITION), BodyHandlers.ofByteArray());
    }
    var request = request(server, POSITION + "?upload_within=" + within.toSeconds());
    try {
      HttpResponse<byte[]> answer =
          exchange(
              server,
              allowedSilence,
              warm ? new AttemptDeadline(within) : deadline,
              request,
              BodyHandlers.ofByteArray());
      if (answer.headers().firstValue(ApiHeaders.UPLOAD_WAIT).isEmpty()) {
        return answer;
      }
    } catch (AttemptDeadline.Passed e) {
      deadline.check();
    }
    throw new AttemptDeadline.Behind();
  }

  private HttpRequest.Builder request(ServerHealth server, String path) {
    var request =
        HttpRequest.newBuilder(server.at(path))
            .header(ApiHeaders.API, Integer.toString(ApiHeaders.API_VERSION));
    return token == null ? request : request.header("Authorization", "Bearer " + token);
  }

  private HttpResponse<byte[]> exchange(
      ServerHealth server,
      Duration allowedSilence,
      AttemptDeadline deadline,
      HttpRequest.Builder request,
      BodyHandler<byte[]> reader)
      throws IOException, InterruptedException {
    HttpResponse<byte[]> answer =
        receipts.send(request, built -> await(server, allowedSilence, deadline, built, reader));
    if (answer.headers().firstValue(ApiHeaders.API).isPresent()) {
      if (answer.statusCode() == ClusterException.RECEIPT_MISSING) {
        throw new ClusterException(answer.statusCode(), ClusterClient.detail(answer));
      }
    } else if (answer.statusCode() < 500) {
      requireNoOlderNode(server, allowedSilence, deadline);
    }
    return answer;
  }

  /** An answer without a version is an older node's, or a gateway's. Every node tells its own. */
  private void requireNoOlderNode(
      ServerHealth server, Duration allowedSilence, AttemptDeadline deadline)
      throws IOException, InterruptedException {
    HttpRequest request = request(server, "/openapi.json").build();
    HttpResponse<byte[]> answer =
        await(server, allowedSilence, deadline, request, BodyHandlers.ofByteArray());
    if (answer.statusCode() >= 500) {
      throw new IOException("it does not tell its version");
    }
    String version =
        answer.statusCode() == 200 ? JSON.readTree(answer.body()).at("/info/version").asText() : "";
    if (version.matches("[0-3](\\..*)?")) {
      throw new ClusterException(
          0,
          "%s runs cutcheck %s, which is too old for this client. Upgrade the cluster first"
              .formatted(server.url(), version));
    }
  }

  private HttpResponse<byte[]> await(
      ServerHealth server,
      Duration allowedSilence,
      AttemptDeadline deadline,
      HttpRequest request,
      BodyHandler<byte[]> reader)
      throws IOException, InterruptedException {
    var answer = http.sendAsync(request, deadline.watching(reader));
    try {
      for (Duration waited = LOOK_EVERY; ; waited = waited.plus(LOOK_EVERY)) {
        try {
          return whole(answer.get(LOOK_EVERY.toMillis(), MILLISECONDS));
        } catch (TimeoutException slow) {
          deadline.check();
          if (server.silence().compareTo(allowedSilence) > 0
              && waited.compareTo(allowedSilence) > 0) {
            throw new HttpTimeoutException("silent for " + allowedSilence.toMillis() + " ms");
          }
        }
      }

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
