package io.cutcheck.previous.catalog;

import io.cutcheck.cluster.common.Unavailable;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/**
 * The order in which batches began, whatever the clock said. The catalog's transactions tell it,
 * but not of a batch that a rebuild has dated. So manifests name the starts that their batch
 * <i>follows</i> though its date does not say so. While clocks are right there are none. A rebuild
 * puts them into the znode of the batch's rejections.
 *
 * <p>A batch that a restore has lost came before all that begin once it has been <i>missed</i>.
 * That is recorded only if its date lies in the future.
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

  /** For each such start, a transaction by which the batch had begun. */
  record Missed(SortedMap<String, Long> starts) {
    static Missed of(Optional<Znode> found) {
      return found.map(znode -> znode.as(Missed.class)).orElse(new Missed(new TreeMap<>()));
    }

    /** The earliest give way. */
    Missed with(List<String> more, long transaction) {
      var all = new TreeMap<>(starts);
      more.forEach(start -> all.putIfAbsent(start, transaction));
      while (all.size() > MOST_FOLLOWED) {
        all.pollFirstEntry();
      }
      return new Missed(all);
    }

    long transactionOf(Znode root) {
      return isDated(root)
          ? Math.min(begunBy(root), starts.getOrDefault(BatchTable.startOf(root), Long.MAX_VALUE))
          : root.created();
    }
  }

  private final Znodes znodes;

  /** What an undated batch follows is settled when it begins. */
  private final Map<Begun, List<String>> settled = new ConcurrentHashMap<>();

  BatchOrder(Znodes znodes) {
    this.znodes = znodes;
  }

  /** For the starts in manifests whose runs the catalog lacks. The caller has caught up since. */
  void noteMissed(Collection<String> starts) throws Unavailable {
    if (!starts.isEmpty() && znodes.read(CatalogPaths.BARRIER).orElse(null) instanceof Znode now) {
      List<String> future =
          starts.stream()
              .filter(start -> Instant.parse(start).toEpochMilli() > now.modifiedMillis())
              .toList();
      if (!future.isEmpty()) {
        znodes.update(CatalogPaths.MISSED_STARTS, Missed::of, it -> it.with(future, now.changed()));
      }
    }
  }

  private Missed missed() throws Unavailable {
    return Missed.of(znodes.read(CatalogPaths.MISSED_STARTS));
  }

  /** Times by which these are in order. */
  Map<String, Instant> of(SortedMap<String, Znode> roots) throws Unavailable {
    boolean anyDated = roots.values().stream().anyMatch(BatchOrder::isDated);
    Map<String, Instant> times =
        byTransactions(roots, anyDated ? missed() : Missed.of(Optional.empty()));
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
  private static Map<String, Instant> byTransactions(
      SortedMap<String, Znode> roots, Missed missed) {
    var names = new ArrayList<>(roots.keySet());
    names.sort(Comparator.comparingLong(name -> missed.transactionOf(roots.get(name))));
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
    Missed missed = null;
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
          missed = missed();
          times = byTransactions(all, missed);
        }
        starts = followedBy(begun, all, times, missed);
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
      Begun begun, SortedMap<String, Znode> all, Map<String, Instant> times, Missed missed) {
    Stream<String> known =
        all.entrySet().stream()
            .filter(other -> missed.transactionOf(other.getValue()) < begun.transaction())
            .filter(other -> times.get(other.getKey()).toEpochMilli() > begun.millis())
            .map(other -> BatchTable.startOf(other.getValue()));
    Stream<String> lost =
        missed.starts().entrySet().stream()
            .filter(other -> other.getValue() < begun.transaction())
            .map(Map.Entry::getKey)
            .filter(start -> Instant.parse(start).toEpochMilli() > begun.millis());
    List<String> starts =
        all.isEmpty() ? List.of() : Stream.concat(known, lost).distinct().toList();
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

  /**
   * A rebuild may give the znode of a deleted batch to a later one of its name. That one did not
   * begin when the znode was made.
   */
  private static long begunBy(Znode dated) {
    boolean isLater =
        Instant.parse(BatchTable.startOf(dated)).toEpochMilli() > dated.createdMillis();
    return isLater ? dated.changed() : dated.created();
  }

  private static boolean isDated(Znode root) {
    return root.data().length > 0;
  }
}
