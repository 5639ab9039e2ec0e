package io.cutcheck.cluster.worker;

import io.cutcheck.cluster.catalog.CatalogCodec;
import io.cutcheck.cluster.common.BackgroundTasks;
import io.cutcheck.cluster.common.Clock;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.cluster.peer.Transport;
import io.cutcheck.query.Report;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import javax.net.ssl.HttpsURLConnection;
import javax.net.ssl.SSLSocketFactory;

/** A worker's calls to nodes. It keeps to one node of its own choice, until that fails. */
final class NodeLink {
  private static final Duration CONNECTING = Duration.ofSeconds(2);

  /**
   * When the catalog is late all nodes are busy, and a crowd's handshakes would only add to that.
   */
  private static final Duration LEAVE_BUSY_EVERY = Duration.ofSeconds(1);

  private static final int MOST_BUSY_ASKED = 2;
  private static final Duration SHUNNED = Duration.ofSeconds(10);

  /** The node works, and does not take this call. */
  static final class Refused extends IOException {
    Refused(String message) {
      super(message);
    }
  }

  /** The node works, and can't do it now. */
  private static final class Busy extends IOException {
    Busy(String message) {
      super(message);
    }
  }

  /**
   * @param pass or null
   * @param body null for a GET
   * @param silence for how long the node may send nothing
   */
  record Request(String path, String pass, byte[] body, Duration silence) {}

  private final List<URI> servers;
  private final WorkerSettings settings;
  private final SSLSocketFactory tls;
  private final Clock clock;
  private final Map<URI, Long> failedAtNanos = new ConcurrentHashMap<>();
  private volatile List<URI> suggested = List.of();
  private volatile long leftBusyAtNanos;

  NodeLink(WorkerSettings settings, BackgroundTasks tasks) {
    this.settings = settings;
    var shuffled = new ArrayList<>(settings.servers());
    Collections.shuffle(shuffled, tasks.random());
    servers = List.copyOf(shuffled);
    tls = settings.tls() == null ? null : settings.tls().getSocketFactory();
    clock = tasks.clock();
    leftBusyAtNanos = clock.nanoTime() - LEAVE_BUSY_EVERY.toNanos();
  }

  /** These nodes and then its own. Those that have just failed come last, the longest ago first. */
  List<URI> order(List<URI> preferred) {
    long now = clock.nanoTime();
    failedAtNanos.values().removeIf(at -> now - at > SHUNNED.toNanos());
    Map<URI, Long> failed = Map.copyOf(failedAtNanos);
    return Stream.of(preferred, suggested, servers)
        .flatMap(List::stream)
        .distinct()
        .sorted(
            Comparator.comparingLong(
                node -> failed.containsKey(node) ? failed.get(node) - now : Long.MIN_VALUE))
        .toList();
  }

  void prefer(URI node) {
    suggested = List.of(node);
  }

  int servers() {
    return servers.size();
  }

  /** Tries a few nodes. */
  <T> T callAny(List<URI> preferred, Request request, Transport.BodyReader<T> reader)
      throws IOException {
    Iterator<URI> nodes = order(preferred).stream().limit(preferred.size() + 3L).iterator();
    for (int busy = 0; ; ) {
      try {
        return call(nodes.next(), request, reader);
      } catch (IOException e) {
        busy += e instanceof Busy ? 1 : 0;
        if (!nodes.hasNext() || busy == MOST_BUSY_ASKED || Thread.currentThread().isInterrupted()) {
          throw e;
        }
      }
    }
  }

  <T> T call(URI node, Request request, Transport.BodyReader<T> reader) throws IOException {
    try {
      return exchange(node, request, reader);
    } catch (Busy e) {
      if (clock.hasElapsed(LEAVE_BUSY_EVERY, leftBusyAtNanos)) {
        leftBusyAtNanos = clock.nanoTime();
        failedAtNanos.put(node, leftBusyAtNanos);
      }
      throw e;
    } catch (Refused e) {
      if (request.pass == null) {
        failedAtNanos.put(node, clock.nanoTime());
      }
      throw e;
    } catch (IOException e) {
      failedAtNanos.put(node, clock.nanoTime());
      throw new Unavailable(node + ": " + e.getMessage(), e);
    }
  }

  private <T> T exchange(URI node, Request request, Transport.BodyReader<T> reader)
      throws IOException {
    URI url = URI.create(node.toString().replaceFirst("/+$", "") + request.path);
    var connection = (HttpURLConnection) url.toURL().openConnection(Proxy.NO_PROXY);
    if (connection instanceof HttpsURLConnection secure) {
      Optional.ofNullable(tls).ifPresent(secure::setSSLSocketFactory);
    }
    // A node that another has named gets the token only if that is safe, or no less so than the
    // user chose.
    if (settings.token() != null
        && (connection instanceof HttpsURLConnection || servers.contains(node))) {
      connection.setRequestProperty("Authorization", "Bearer " + settings.token());
    }
    connection.setRequestProperty(WorkApi.ENGINE_HEADER, Report.ENGINE);
    if (request.pass != null) {
      connection.setRequestProperty(WorkApi.PASS_HEADER, request.pass);
    }
    connection.setInstanceFollowRedirects(false);
    connection.setConnectTimeout((int) Math.min(CONNECTING.toMillis(), request.silence.toMillis()));
    connection.setReadTimeout((int) request.silence.toMillis());
    if (request.body != null) {
      connection.setDoOutput(true);
      connection.setRequestProperty("Content-Type", "application/octet-stream");
      try (OutputStream out = connection.getOutputStream()) {
        out.write(request.body);
      }
    }
    int status = connection.getResponseCode();
    if (status >= 300) {
      Optional<String> detail = detail(connection);
      String why = "HTTP " + status + detail.map(", "::concat).orElse("");
      throw isRefusal(status, detail.isPresent())
          ? new Refused(node + " refuses this worker: " + why)
          : new Busy(node + ": " + why);
    }
    try (InputStream in = connection.getInputStream()) {
      return reader.read(in);
    }
  }

  /** A gateway limits rates, and answers 404 or redirects while it has no route to the nodes. */
  private static boolean isRefusal(int status, boolean isOfANode) {
    return switch (status) {
      case 401, 403, 413 -> true;
      case 408, 429 -> false;
      default -> isOfANode && status < 500;
    };
  }

  private static Optional<String> detail(HttpURLConnection failed) {
    try (InputStream in = failed.getErrorStream()) {
      return in == null
          ? Optional.empty()
          : Optional.ofNullable(CatalogCodec.MAPPER.readTree(in).path("detail").textValue());
    } catch (IOException notOneOfOurs) {
      return Optional.empty();
    }
  }
}
