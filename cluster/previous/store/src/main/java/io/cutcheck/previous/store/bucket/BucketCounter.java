package io.cutcheck.previous.store.bucket;

import io.cutcheck.previous.catalog.BucketCountTable;
import io.cutcheck.previous.catalog.BucketCountTable.Count;
import io.cutcheck.previous.catalog.Catalog;
import io.cutcheck.cluster.common.Clock;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.previous.store.ForeignCatalog;
import io.cutcheck.previous.store.RecordCodec;
import java.io.IOException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;

/**
 * A count that goes up in the catalog and in the bucket together, and so tells a copy of either
 * from its original. A bucket whose count is low is an old copy. A catalog whose count is low is
 * <em>behind</em>: it was restored, or it is a copy and another cluster has the original. It does
 * not count on, so it stays behind until it is told to {@link #catchUp}.
 *
 * <p>Each acknowledgement {@linkplain #raise waits for a number} that was begun after its writes,
 * so no copy of either that lacks them has that number. Each number has a key of its own, so no
 * late request can set the count back.
 */
final class BucketCounter {
  /** A cluster that runs counts every two seconds. */
  private static final Duration FIRST_WATCH = Duration.ofSeconds(5);

  private static final Duration LOOK_EVERY = Duration.ofMillis(500);

  /** So many higher numbers may be late puts of the state that was lost. */
  private static final int MOST_LATE = 3;

  /** Writers share a number, and the whole cluster begins at most one for them in this time. */
  static final Duration SHARED_FOR = Duration.ofMillis(50);

  private static final int KEPT = 50;
  private static final int DELETED_AT_ONCE = 50;
  private static final Pattern NUMBER = Pattern.compile("[0-9]{12}");

  /** What the bucket's count has been since when, and whether it was seen to get there. */
  private record Sighting(long session, long count, long sinceNanos, boolean moved) {}

  /** The bucket's numbers, the lowest first, and the catalog's count before and after that. */
  private record Reading(String folder, Count before, List<Long> numbers, Count after) {
    long count() {
      return numbers.isEmpty() ? 0 : numbers.getLast();
    }

    boolean isBehind() {
      return count() > after.begun();
    }
  }

  /** What a catalog that is behind has seen of the count. */
  record Watch(long count, boolean moved, Duration still) {
    boolean showsNoRival() {
      return still.compareTo(moved ? HeartbeatMonitor.LONGEST_SILENCE : FIRST_WATCH) >= 0;
    }
  }

  private final Catalog catalog;
  private final BucketCountTable table;
  private final String root;
  private final BucketLayout layout;
  private final Clock clock;
  private final AtomicReference<Sighting> last = new AtomicReference<>();

  /** The session in which the catalog was found not to be behind, unless it has been since. */
  private volatile Long levelInSession;

  BucketCounter(Catalog catalog, BucketCountTable table, BucketLayout layout, String root) {
    this.catalog = catalog;
    this.table = table;
    this.root = root;
    this.layout = layout;
    clock = layout.tasks().clock();
  }

  long done() throws Unavailable {
    return table.read().done();
  }

  /** Whether the bucket has this number, or a later one. */
  boolean hasReached(long number) throws IOException {
    return read().count() >= number;
  }

  /** Whether the bucket has shown that nobody has used it since this catalog's state. */
  boolean isLevel() throws IOException {
    Reading reading = read();
    if (reading.count() < reading.before().done()) {
      throw new Unavailable(layout.bucket().location() + " does not list the latest count");
    }
    return !reading.isBehind();
  }

  /** Fails if the bucket is a copy from before something was acknowledged. */
  void requireCurrentBucket() throws IOException {
    Reading reading = readTwice();
    if (reading.count() < reading.before().needed()) {
      throw new ForeignCatalog(
          "the %s that this node reaches is a copy that lacks the cluster's latest objects."
                  .formatted(layout.bucket().location())
              + " Correct this node's --store-endpoint, or copy all objects again while the"
              + " cluster is stopped. Only if they are lost for good, rebuild with --force");
    }
  }

  /** For what nobody waits for. A copy from before the latest number does not pass. */
  void noteWrite() throws Unavailable {
    table.update(count -> new Count(count.begun(), count.done(), count.done()));
  }

  /** Counts on, and returns null. If the catalog is behind, it watches instead. */
  Watch advance() throws IOException {
    long askedAtNanos = clock.nanoTime();
    long session = catalog.session();
    Reading reading = read();
    if (reading.isBehind()) {
      return watch(session, reading.count(), askedAtNanos);
    }
    // A wrong listing must not let a catalog that is behind creep up.
    if (reading.count() >= reading.before().done() || read().count() == reading.count()) {
      put(reading.folder(), reading.after().begun(), session, false);
      trim(reading);
    }
    return null;
  }

  /** Null unless the catalog is behind. */
  Watch look() throws IOException {
    long askedAtNanos = clock.nanoTime();
    long session = catalog.session();
    Reading reading = readTwice();
    if (reading.isBehind()) {
      return watch(session, reading.count(), askedAtNanos);
    }
    levelInSession = session;
    return null;
  }

  /** Waits until it is known that no other cluster counts on, and says if the catalog is behind. */
  boolean awaitStillness() throws IOException, InterruptedException {
    var counts = new HashSet<Long>();
    Watch seen;
    while ((seen = look()) != null && !seen.showsNoRival()) {
      counts.add(seen.count());
      if (counts.size() > MOST_LATE + 1) {
        throw refusal(seen);
      }
      clock.sleep(LOOK_EVERY);
    }
    return seen != null;
  }

  /** Takes the count over, so that any other cluster with this catalog's id is behind. */
  void catchUp() throws IOException {
    long session = catalog.session();
    Reading reading = readTwice();
    put(reading.folder(), Math.max(reading.count(), reading.after().begun()), session, false);
  }

  ForeignCatalog refusal(Watch seen) {
    String location = layout.bucket().location();
    return new ForeignCatalog(
        seen.moved()
            ? "another cluster is using %s with a later state of this catalog, so this one runs on"
                    .formatted(location)
                + " a copy of its keeper folders. Nothing is removed. Stop one of the two, or give"
                + " this one a copy of the bucket"
            : "the catalog is older than %s. This node is watching for %d s whether another cluster"
                    .formatted(location, FIRST_WATCH.toSeconds())
                + " has the later state");
  }

  /**
   * Gives what was written before this call a number, unless the catalog is behind. While it is
   * not, this needs no listing, since those can be slow.
   */
  boolean raise() throws IOException, InterruptedException {
    long session = catalog.session();
    if (!Objects.equals(levelInSession, session) && look() != null) {
      return false;
    }
    String folder = folder();
    catalog.catchUp();
    long begun = table.read().begun();
    long readAtNanos = clock.nanoTime();
    if (hasFallenBehind(folder, begun)) {
      levelInSession = null;
      throw new Unavailable("another cluster has used " + layout.bucket().location());
    }
    Duration early = SHARED_FOR.minus(clock.since(readAtNanos));
    if (early.isPositive()) {
      clock.sleep(early);
    }
    long number = put(folder, begun, session, true);
    if (number > KEPT) {
      deleteSoon(folder, number - KEPT);
    }
    return true;
  }

  /** Or else its writers could take it past another cluster's count between two listings. */
  private boolean hasFallenBehind(String folder, long begun) throws IOException {
    if (layout.bucket().get(key(folder, begun + 1), _ -> true).isEmpty()) {
      return false;
    }
    catalog.catchUp();
    return table.read().begun() <= begun;
  }

  private Watch watch(long session, long count, long askedAtNanos) {
    levelInSession = null;
    long now = clock.nanoTime();
    Sighting seen =
        last.updateAndGet(
            old ->
                old == null || old.session() != session
                    ? new Sighting(session, count, now, false)
                    : count > old.count() ? new Sighting(session, count, now, true) : old);
    return new Watch(
        seen.count(),
        seen.moved(),
        Duration.ofNanos(Math.max(0, askedAtNanos - seen.sinceNanos())));
  }

  /**
   * Returns a number above that one, which the bucket has. Whoever comes at the same time shares
   * it, so nobody loses a race.
   *
   * @param session in which the caller has judged the catalog. In another it may have been restored
   */
  private long put(String folder, long above, long session, boolean needed) throws IOException {
    Count begun =
        update(session, c -> new Count(Math.max(c.begun(), above + 1), c.done(), c.needed()));
    long number = begun.done() > above ? begun.done() : begun.begun();
    if (number > begun.done()) {
      layout.bucket().put(key(folder, number), RecordCodec.encode(number));
    }
    update(
        session,
        c ->
            new Count(
                c.begun(), Math.max(c.done(), number), Math.max(c.needed(), needed ? number : 0)));
    return number;
  }

  private Count update(long session, UnaryOperator<Count> change) throws Unavailable {
    Count count = table.update(c -> catalog.session() == session ? change.apply(c) : c);
    if (catalog.session() != session) {
      throw new Unavailable("this node has lost its ZooKeeper session");
    }
    return count;
  }

  /**
   * Each writer deletes one number. This is for those that were skipped, or whose deletion failed.
   */
  private void trim(Reading reading) {
    int surplus = Math.clamp(reading.numbers().size() - KEPT, 0, DELETED_AT_ONCE);
    reading.numbers().subList(0, surplus).forEach(old -> deleteSoon(reading.folder(), old));
  }

  /** A deletion that fails or is slow holds up nothing. */
  private void deleteSoon(String folder, long number) {
    layout.tasks().once("an old count", () -> layout.bucket().delete(key(folder, number)));
  }

  /** One listing may be old or incomplete. */
  private Reading readTwice() throws IOException {
    Reading first = read();
    Reading second = read();
    return first.count() > second.count() && first.folder().equals(second.folder())
        ? first
        : second;
  }

  private Reading read() throws IOException {
    String folder = folder();
    Count before = table.read();
    List<Long> numbers =
        layout.checkedList(folder).stream()
            .map(object -> object.key().substring(folder.length()))
            .filter(NUMBER.asMatchPredicate())
            .map(Long::valueOf)
            .sorted()
            .toList();
    if (!numbers.isEmpty() && numbers.getLast() > before.begun()) {
      catalog.catchUp();
    }
    return new Reading(folder, before, numbers, table.read());
  }

  private String folder() throws Unavailable {
    return root + catalog.id() + "/";
  }

  private static String key(String folder, long number) {
    return folder + "%012d".formatted(number);
  }
}
