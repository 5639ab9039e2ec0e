package io.cutcheck.cluster.catalog;

import io.cutcheck.cluster.common.NameRule;
import io.cutcheck.cluster.common.Unavailable;
import java.time.Duration;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * What the stored manifests show that the catalog has lost by going back in time. Until a rebuild,
 * no batch is shown without such a run, and its name goes to no other logs. An entry counts only
 * while the catalog really lacks what it says, so a stale one refuses nothing.
 */
public final class MissingRuns {
  private static final int MOST_BYTES = 256 << 10;
  private static final String CURE =
      ", as after a restore. Start all nodes and run \"cutcheck cluster rebuild --server URL\"";

  /**
   * @param noted the {@link ClusterClock} then
   * @param givenUp whether a rebuild has ended without it, and has said so
   */
  record Entry(
      long nonce,
      String logs,
      List<String> batches,
      List<String> suites,
      long noted,
      boolean givenUp) {}

  /**
   * @param overflowed the clock when there was no room for an entry, or null
   * @param surveyed the bucket's count as of which it was read through; negative while it is read
   * @param mixedUntil the clock when a node of an older version was last seen, or null
   */
  record Known(SortedMap<String, Entry> runs, Long overflowed, long surveyed, Long mixedUntil) {
    Known with(SortedMap<String, Entry> entries, Long overflow) {
      return new Known(entries, overflow, surveyed, mixedUntil);
    }

    Known withSurvey(long count) {
      return new Known(runs, overflowed, count, mixedUntil);
    }
  }

  private final Catalog catalog;
  private final Znodes znodes;

  MissingRuns(Catalog catalog) {
    this.catalog = catalog;
    znodes = catalog.znodes();
  }

  /**
   * Records whatever runs, batches and checks these manifests have beyond the catalog.
   *
   * @param retention for so long the catalog remembers a deletion
   */
  public void note(Collection<RunManifest> stored, Duration retention) throws Unavailable {
    if (stored.isEmpty()) {
      return;
    }
    catalog.catchUp();
    long now = catalog.clock().now();
    long rememberedSince = Math.max(now - retention.toMillis(), unmixedSince());
    var found = new TreeMap<String, Entry>();
    for (RunManifest manifest : stored) {
      RunRecord record = manifest.record();
      List<String> suites = manifest.checks().keySet().stream().filter(NameRule::isValid).toList();
      // If a tombstone has its nonce and does not hit it, that must not end the entry either.
      boolean isSpared = catalog.tombstones().read(manifest.run()).spares(record);
      long nonce = isSpared ? ~record.nonce() : record.nonce();
      var entry = new Entry(nonce, record.trace().hash(), record.batches(), suites, now, false);
      if (isOfThisCatalog(manifest)
          && lacks(manifest.run(), entry, _ -> true)
          && !catalog.tombstones().contains(manifest)
          && !mayHaveBeenDeleted(manifest, rememberedSince)) {
        found.merge(manifest.run(), entry, MissingRuns::joined);
      }
    }
    if (!found.isEmpty()) {
      update(known -> with(known, found, now));
    }
  }

  /** Says that a node of an older version is about. Version 1.0 deletes without a tombstone. */
  public void noteOlderVersion() throws Unavailable {
    long now = catalog.clock().now();
    update(
        known ->
            known.mixedUntil() != null && known.mixedUntil() >= now
                ? known
                : new Known(known.runs(), known.overflowed(), known.surveyed(), now));
  }

  /** From this reading of the clock on, no older version has had a part in deletions. */
  public long unmixedSince() throws Unavailable {
    return read().mixedUntil() instanceof Long mixed ? mixed + 1 : Long.MIN_VALUE;
  }

  /** Says that the bucket is ahead, and that nobody knows yet by what. */
  public void beginSurvey(long count) throws Unavailable {
    update(known -> Math.abs(known.surveyed()) >= count ? known : known.withSurvey(-count));
  }

  public boolean awaitsSurvey() throws Unavailable {
    return read().surveyed() < 0;
  }

  public void endSurvey() throws Unavailable {
    update(known -> known.withSurvey(Math.abs(known.surveyed())));
  }

  /** Fails if the batch lacks a run or a check. */
  public void requireWholeBatch(String batch) throws Unavailable {
    requireWhole(batch::equals);
  }

  /** The same, for all batches. */
  public void requireWholeBatches() throws Unavailable {
    requireWhole(_ -> true);
  }

  /** Fails if the catalog lacks anything of any run. */
  public void requireAllRuns() throws Unavailable {
    for (var run : complete().runs().entrySet()) {
      require(run.getKey(), run.getValue(), _ -> true);
    }
  }

  /** Fails if the catalog has lost a run of this name, or a check of it. */
  public void requireNotLost(String run) throws Unavailable {
    requireNoOtherLogs(run, null);
  }

  /** Fails if it has lost one with other logs than those of this hash. */
  public void requireNoOtherLogs(String run, String logs) throws Unavailable {
    if (complete().runs().get(run) instanceof Entry entry && !entry.logs().equals(logs)) {
      require(run, entry, _ -> false);
    }
  }

  /** Fails if the name stands for a lost run, and not for this entry, which need not exist. */
  public void requireCurrent(RunEntry run) throws Unavailable {
    requireNoOtherLogs(run.name(), run.exists() ? run.record().trace().hash() : null);
  }

  private void require(String run, Entry entry, Predicate<String> batches) throws Unavailable {
    if (!entry.givenUp() && lacks(run, entry, batches)) {
      throw new Unavailable("the catalog lacks records of the acknowledged run " + run + CURE);
    }
  }

  /** A rebuild has brought back all that it could. */
  public void giveUp() throws Unavailable {
    Set<String> mended = mended(Long.MIN_VALUE);
    update(
        known -> {
          var left = new TreeMap<>(known.runs());
          left.keySet().removeAll(mended);
          left.replaceAll(
              (_, e) -> new Entry(e.nonce(), e.logs(), e.batches(), e.suites(), e.noted(), true));
          return known.with(left, null).withSurvey(Math.abs(known.surveyed()));
        });
  }

  /** Forgets what is back or deleted, and what was noted before that time, and would expire. */
  public void expire(long before) throws Unavailable {
    Set<String> mended = mended(before);
    update(
        known -> {
          var left = new TreeMap<>(known.runs());
          left.keySet().removeAll(mended);
          boolean over = known.overflowed() == null || known.overflowed() < before;
          return known.with(left, over ? null : known.overflowed());
        });
  }

  private Set<String> mended(long notedBefore) throws Unavailable {
    var names = new HashSet<String>();
    for (var run : read().runs().entrySet()) {
      if (run.getValue().noted() < notedBefore || !lacks(run.getKey(), run.getValue(), _ -> true)) {
        names.add(run.getKey());
      }
    }
    return names;
  }

  private void requireWhole(Predicate<String> batches) throws Unavailable {
    for (var run : complete().runs().entrySet()) {
      Entry entry = run.getValue();
      if (!entry.givenUp()
          && entry.batches().stream().filter(batches).findFirst().orElse(null)
              instanceof String batch
          && lacks(run.getKey(), entry, batches)) {
        throw new Unavailable(
            "the catalog lacks records of the run "
                + run.getKey()
                + " of the batch "
                + batch
                + CURE);
      }
    }
  }

  /** Fails unless the entries name all that is known to be lost. */
  private Known complete() throws Unavailable {
    Known known = read();
    if (known.overflowed() != null) {
      throw new Unavailable("the catalog lacks many acknowledged runs" + CURE);
    }
    if (known.surveyed() < 0) {
      throw new Unavailable("the catalog is older than the bucket, and may lack runs" + CURE);
    }
    return known;
  }

  private boolean lacks(String name, Entry entry, Predicate<String> batches) throws Unavailable {
    RunEntry run = catalog.runs().read(name);
    boolean whole =
        run.exists()
            && run.record().trace().hash().equals(entry.logs())
            && entry.batches().stream().filter(batches).allMatch(run.record()::hasJoined)
            && catalog.checks().suitesOf(name).containsAll(entry.suites());
    return !whole && !catalog.tombstones().nonces(name).contains(entry.nonce());
  }

  /** What a lost catalog had is a matter for the rebuild that replaced it. */
  private boolean isOfThisCatalog(RunManifest manifest) throws Unavailable {
    return manifest.catalog() == null
        ? !catalog.wasRebuilt()
        : manifest.catalog().equals(catalog.id());
  }

  /** Whether the catalog would no longer know, as for an old disk in a sound cluster. */
  private boolean mayHaveBeenDeleted(RunManifest manifest, long rememberedSince)
      throws Unavailable {
    RunEntry run = catalog.runs().read(manifest.run());
    return (!run.exists() || run.record().nonce() != manifest.record().nonce())
        && (manifest.record().clock() < rememberedSince
            || catalog.tombstones().nonces(manifest.run()).size() >= TombstoneTable.MOST_NONCES);
  }

  private static Known with(Known known, SortedMap<String, Entry> found, long now) {
    var all = new TreeMap<>(known.runs());
    long bytes = CatalogJson.toBytes(known).length;
    for (var run : found.entrySet()) {
      Entry old = all.get(run.getKey());
      Entry entry = old == null ? run.getValue() : joined(old, run.getValue());
      if (!entry.equals(old)) {
        bytes += run.getKey().length() + CatalogJson.toBytes(entry).length;
        if (bytes > MOST_BYTES) {
          return known.with(all, now);
        }
        all.put(run.getKey(), entry);
      }
    }
    return known.with(all, known.overflowed());
  }

  /** Of two runs of one name, the one that was noted first stands for both. */
  private static Entry joined(Entry old, Entry next) {
    if (old.batches().containsAll(next.batches()) && old.suites().containsAll(next.suites())) {
      return old;
    }
    return new Entry(
        old.nonce(),
        old.logs(),
        union(old.batches(), next.batches()),
        union(old.suites(), next.suites()),
        next.noted(),
        false);
  }

  private static List<String> union(List<String> some, List<String> more) {
    return Stream.concat(some.stream(), more.stream()).distinct().toList();
  }

  private Known read() throws Unavailable {
    return parse(znodes.read(CatalogPaths.MISSING));
  }

  private void update(UnaryOperator<Known> change) throws Unavailable {
    znodes.update(CatalogPaths.MISSING, MissingRuns::parse, change);
  }

  private static Known parse(Optional<Znode> znode) {
    return znode
        .map(found -> found.as(Known.class))
        .orElse(new Known(new TreeMap<>(), null, 0, null));
  }
}
