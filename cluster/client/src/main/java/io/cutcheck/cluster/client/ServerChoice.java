package io.cutcheck.cluster.client;

import java.net.URI;
import java.net.http.HttpClient;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Chooses the node for each attempt: a usable one that is not known to be behind and, for an
 * upload, that has the fewest of this client's open. Among equals it goes by turns.
 */
final class ServerChoice {
  private static final Duration PROBE_EVERY = Duration.ofMillis(500);

  /** Many clients, each of which waits at every node of a large cluster, would keep those busy. */
  private static final Duration BETWEEN_ANY_PROBES = Duration.ofMillis(25);

  private static final Comparator<ServerHealth> FOR_A_CALL =
      Comparator.comparing(ServerHealth::knownWait);
  private static final Comparator<ServerHealth> FOR_AN_UPLOAD =
      FOR_A_CALL.thenComparingInt(it -> it.openUploads().get());

  private final List<ServerHealth> servers;
  private int turn;

  ServerChoice(List<URI> urls, HttpClient http) {
    Duration shared = BETWEEN_ANY_PROBES.multipliedBy(Math.min(urls.size(), 100));
    Duration probeEvery = shared.compareTo(PROBE_EVERY) > 0 ? shared : PROBE_EVERY;
    servers = urls.stream().map(url -> new ServerHealth(url, http, probeEvery)).toList();
    turn = ThreadLocalRandom.current().nextInt(servers.size());
  }

  int size() {
    return servers.size();
  }

  /**
   * If none is usable, just the next. The caller takes an upload off its node's count again.
   *
   * @param last the node of the attempt that has just failed, or null
   */
  synchronized ServerHealth next(boolean isUpload, ServerHealth last) {
    Comparator<ServerHealth> order = isUpload ? FOR_AN_UPLOAD : FOR_A_CALL;
    int best = -1;
    for (int step = 0; step < servers.size(); step++) {
      int at = (turn + step) % servers.size();
      ServerHealth server = servers.get(at);
      boolean isBetter = best < 0 || order.compare(server, servers.get(best)) < 0;
      if (isBetter && !server.equals(last) && server.isUsable()) {
        best = at;
      }
    }
    if (best < 0) {
      best = last != null && last.isUsable() ? servers.indexOf(last) : turn;
    }
    turn = (best + 1) % servers.size();
    if (isUpload) {
      servers.get(best).openUploads().incrementAndGet();
    }
    return servers.get(best);
  }
}
