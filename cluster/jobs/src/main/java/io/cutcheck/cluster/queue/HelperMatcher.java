package io.cutcheck.cluster.queue;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Optional;

/**
 * Lends idle machines to long searches, each to the one that has the fewest. It remembers nothing,
 * since every call says whom its machine helps.
 */
final class HelperMatcher {
  /** One that has passed an offer over is not asked again before this. */
  private static final long REST_NANOS = Duration.ofSeconds(1).toNanos();

  private record Search(Taker owner, SearchNeeds.Wanted wanted) {}

  private HelperMatcher() {}

  /** Returns the machines that have been given an {@link Taker#offer}. */
  static List<Taker> match(Takers takers, long now) {
    var searches = new ArrayList<Search>();
    var helpers = new HashMap<String, Integer>();
    for (Taker taker : takers.all()) {
      // Only of jobs that it holds, or a worker could have others read any run.
      taker.needs.wanted().stream()
          .filter(it -> taker.leases.containsKey(it.job()))
          .forEach(it -> searches.add(new Search(taker, it)));
      Optional.ofNullable(helped(taker, now)).ifPresent(id -> helpers.merge(id, 1, Integer::sum));
    }
    var told = new ArrayList<Taker>();
    for (Taker idle : searches.isEmpty() ? List.<Taker>of() : takers.idle().toList()) {
      if (helped(idle, now) == null) {
        searches.stream()
            .filter(
                it -> !it.owner.equals(idle) && !idle.needs.declined().contains(it.wanted.search()))
            .map(Search::wanted)
            .filter(it -> helpers.getOrDefault(it.search(), 0) < it.helpers())
            .min(Comparator.comparingInt(it -> helpers.getOrDefault(it.search(), 0)))
            .ifPresent(
                it -> {
                  helpers.merge(it.search(), 1, Integer::sum);
                  idle.offer = it;
                  idle.lastOffered = it.search();
                  idle.restsUntilNanos = now + REST_NANOS;
                  told.add(idle);
                });
      }
    }
    return told;
  }

  /** The search that it helps with, or has just been offered. */
  private static String helped(Taker taker, long now) {
    return taker.needs.helping() == null && now < taker.restsUntilNanos
        ? taker.lastOffered
        : taker.needs.helping();
  }
}
