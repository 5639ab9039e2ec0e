package io.cutcheck.cluster.catalog;

import io.cutcheck.cluster.common.Unavailable;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The order in which batches began, whatever the clock said. The catalog's transactions tell it,
 * but not of a batch that a rebuild has dated. So manifests name the starts that their batch
 * <i>follows</i> though its date does not say so. While clocks are right there are none. A rebuild
 * puts them into the znode of the batch's rejections.
 */
final class BatchOrder {
  private static final int MOST_FOLLOWED = 64;

  /** All are read once for each new one. */
  private static final int MOST_BATCHES = 2000;

  private record Begun(String batch, long transaction, long millis) {
    static Begun of(String batch, Znode root) {
      return new Begun(batch, root.created(), root.createdMillis());
    }
  }

  private final Znodes znodes;

  /** What an undated batch follows is settled when it begins. */
  private final Map<Begun, List<String>> settled = new ConcurrentHashMap<>();

  BatchOrder(Znodes znodes) {
    this.znodes = znodes;
  }

  /** Times by which these are in order. */
  Map<String, Instant> of(SortedMap<String, Znode> roots) throws Unavailable {
    Map<String, Instant> times = byTransactions(roots);
    Map<String, List<String>> follows = restored(roots);
    if (follows.isEmpty()) {
      return times;
    }
    List<String> byTime = roots.keySet().stream().sorted(Comparator.comparing(times::get)).toList();
    var placing = new Placing(byTime, roots, follows, new HashSet<>(), new HashMap<>());
    byTime.forEach(placing::place);
    return placing.times();
  }

  /** Puts each batch where its time says, and those that it follows just before it. */
  private record Placing(
      List<String> byTime,
      Map<String, Znode> roots,
      Map<String, List<String>> follows,
      Set<String> seen,
      Map<String, Instant> times) {
    void place(String batch) {
      if (seen.add(batch)) {
        if (follows.get(batch) instanceof List<String> starts) {
          byTime.stream()
              .filter(other -> starts.contains(BatchTable.startOf(roots.get(other))))
              .forEach(this::place);
        }
        times.put(batch, Instant.ofEpochSecond(times.size()));
      }
    }
  }

  /** One began after all that the catalog had, unless a rebuild dates it. */
  private static Map<String, Instant> byTransactions(SortedMap<String, Znode> roots) {
    var names = new ArrayList<>(roots.keySet());
    names.sort(Comparator.comparingLong(name -> roots.get(name).created()));
    var order = new TreeMap<String, Instant>();
    Instant latest = Instant.MIN;
    for (String name : names) {
      Instant start = Instant.parse(BatchTable.startOf(roots.get(name)));
      if (start.isBefore(latest) && !isDated(roots.get(name))) {
        start = latest.plusNanos(1);
      }
      order.put(name, start);
      latest = start.isAfter(latest) ? start : latest;
    }
    return order;
  }

  /** For those of these that follow any, what a manifest is to say. */
  SortedMap<String, List<String>> follows(SortedMap<String, Znode> roots, BatchTable table)
      throws Unavailable {
    SortedMap<String, List<String>> follows = restored(roots);
    SortedMap<String, Znode> all = null;
    Map<String, Instant> times = Map.of();
    for (var batch : roots.entrySet()) {
      if (isDated(batch.getValue())) {
        continue;
      }
      Begun begun = Begun.of(batch.getKey(), batch.getValue());
      List<String> starts = settled.get(begun);
      if (starts == null) {
        if (all == null) {
          boolean areFew = znodes.countChildren(CatalogPaths.BATCHES) <= MOST_BATCHES;
          all = table.roots(areFew ? table.names() : List.of());
          times = byTransactions(all);
        }
        starts = followedBy(begun, all, times);
        if (settled.size() >= MOST_BATCHES) {
          settled.clear();
        }
        settled.put(begun, starts);
      }
      if (!starts.isEmpty()) {
        follows.put(batch.getKey(), starts);
      }
    }
    return follows;
  }

  /** All or none, since a part of them would be put before the others. */
  private static List<String> followedBy(
      Begun begun, SortedMap<String, Znode> all, Map<String, Instant> times) {
    List<String> starts =
        all.entrySet().stream()
            .filter(other -> other.getValue().created() < begun.transaction())
            .filter(other -> times.get(other.getKey()).toEpochMilli() > begun.millis())
            .map(other -> BatchTable.startOf(other.getValue()))
            .toList();
    return starts.size() > MOST_FOLLOWED ? List.of() : starts;
  }

  /** If the batch is the one that began then. */
  void restore(String batch, String started, List<String> follows) throws Unavailable {
    Znode root = znodes.read(CatalogPaths.batch(batch)).orElse(null);
    Znode kept = znodes.read(CatalogPaths.rejected(batch)).orElse(null);
    if (root != null
        && isDated(root)
        && BatchTable.startOf(root).equals(started)
        && kept != null
        && kept.data().length == 0) {
      // If this fails, somebody else has just written it.
      znodes.commit(znodes.set(CatalogPaths.rejected(batch), follows, kept.version()));
    }
  }

  private SortedMap<String, List<String>> restored(SortedMap<String, Znode> roots)
      throws Unavailable {
    var follows = new TreeMap<String, List<String>>();
    List<String> dated = roots.keySet().stream().filter(it -> isDated(roots.get(it))).toList();
    if (!dated.isEmpty()) {
      var found = znodes.readAll(dated.stream().map(CatalogPaths::rejected).toList()).iterator();
      for (String batch : dated) {
        found
            .next()
            .filter(kept -> kept.data().length > 0)
            .ifPresent(kept -> follows.put(batch, List.of(kept.as(String[].class))));
      }
    }
    return follows;
  }

  private static boolean isDated(Znode root) {
    return root.data().length > 0;
  }
}
