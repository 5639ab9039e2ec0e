package io.cutcheck.cluster.client;

import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * What a client knows of one node. A call may rightly take minutes, so a dead node is told from a
 * busy one by probing it, once for all the calls that ask. A node that has failed gets no new call
 * until a probe says that it is ready: this is a circuit breaker, and no real call is spent on
 * finding out.
 */
final class ServerHealth {
  private static final Duration LATE_PROBE = Duration.ofMillis(500);
  private static final Duration BEHIND_FOR = Duration.ofSeconds(3);
  private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(30);

  private final URI url;
  private final HttpClient http;
  private final Duration probeEvery;
  private final AtomicInteger openUploads = new AtomicInteger();
  private long probedAtNanos;
  private Duration knownWait = Duration.ZERO;
  private long behindAtNanos;
  private boolean ready = true;

  /** When the oldest probe since the last answer was sent, or null. */
  private Long silentSinceNanos;

  ServerHealth(URI url, HttpClient http, Duration probeEvery) {
    this.probeEvery = probeEvery;
    probedAtNanos = System.nanoTime() - probeEvery.toNanos();
    this.url = url;
    this.http = http;
  }

  URI url() {
    return url;
  }

  AtomicInteger openUploads() {
    return openUploads;
  }

  synchronized void isBehindBy(Duration wait) {
    knownWait = wait;
    behindAtNanos = System.nanoTime();
  }

  /**
   * How long an upload would at least wait there, if the node has just shown that. Or else zero.
   */
  synchronized Duration knownWait() {
    return System.nanoTime() - behindAtNanos < BEHIND_FOR.toNanos() ? knownWait : Duration.ZERO;
  }

  synchronized void failed() {
    ready = false;
  }

  synchronized boolean isUsable() {
    if (ready && silentSinceNanos == null) {
      return true;
    }
    return silence().compareTo(LATE_PROBE) < 0 && ready;
  }

  /** A gateway may serve the cluster under a path. */
  URI at(String path) {
    return url.resolve(url.getRawPath().replaceAll("/+", "/").replaceFirst("/$", "") + path);
  }

  /** For how long it has answered no probe. Asking keeps the probes going. */
  synchronized Duration silence() {
    long now = System.nanoTime();
    if (now - probedAtNanos >= probeEvery.toNanos()) {
      probedAtNanos = now;
      silentSinceNanos = silentSinceNanos == null ? now : silentSinceNanos;
      var probe = HttpRequest.newBuilder(at("/readyz")).timeout(PROBE_TIMEOUT).build();
      http.sendAsync(probe, BodyHandlers.discarding())
          .thenAccept(answer -> answered(answer.statusCode()));
    }
    return silentSinceNanos == null ? Duration.ZERO : Duration.ofNanos(now - silentSinceNanos);
  }

  private synchronized void answered(int status) {
    silentSinceNanos = null;
    ready = status == 200;
  }
}
