package io.cutcheck.cluster.store.bucket;

import io.cutcheck.cluster.catalog.BucketCountTable.Count;
import io.cutcheck.cluster.catalog.Catalog;
import io.cutcheck.cluster.common.Clock;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.cluster.store.ForeignCatalog;
import io.cutcheck.cluster.store.RecordCodec;
import java.io.IOException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.regex.Pattern;

/**
 * A count that goes up in the catalog and in the bucket together, and so tells a copy of either
 * from its original. A bucket whose count is low is an old copy. A catalog whose count is low is
 * <em>behind</em>: it was restored, or it is a copy and another cluster has the original. It does
 * not count on, so it stays behind until it is told to {@link #catchUp}.
 *
 * <p>Each number has a key of its own, so no late request can set the count back.
 */
final class BucketCounter {
  /** A cluster that runs counts every two seconds. */
  private static final Duration FIRST_WATCH = Duration.ofSeconds(5);

  private static final Duration LOOK_EVERY = Duration.ofMillis(500);

  /** So many higher numbers may be late puts of the state that was lost. */
  private static final int MOST_LATE = 3;

  private static final int KEPT = 50;
  private static final int DELETED_AT_ONCE = 20;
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
  private final BucketLayout layout;
  private final Clock clock;
  private final AtomicReference<Sighting> last = new AtomicReference<>();

  BucketCounter(Catalog catalog, BucketLayout layout) {
    this.catalog = catalog;
    this.layout = layout;
    clock = layout.tasks().clock();
  }

  long done() throws Unavailable {
    return catalog.bucketCount().read().done();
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

  /** Call it before acknowledging what was put, so that no older copy passes for the bucket. */
  void noteWrite() throws Unavailable {
    catalog.bucketCount().update(count -> new Count(count.begun(), count.done(), count.done()));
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
      put(reading.folder(), 0);
      trim(reading);
    }
    return null;
  }

  /** Counts on without a listing, for a catalog that was not behind a moment ago. */
  void advanceUnseen() throws IOException {
    put(folder(), 0);
  }

  /** Null unless the catalog is behind. */
  Watch look() throws IOException {
    long askedAtNanos = clock.nanoTime();
    long session = catalog.session();
    Reading reading = readTwice();
    return reading.isBehind() ? watch(session, reading.count(), askedAtNanos) : null;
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
    Reading reading = readTwice();
    put(reading.folder(), reading.count());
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

  private Watch watch(long session, long count, long askedAtNanos) {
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

  private void put(String folder, long atLeast) throws IOException {
    long number =
        catalog
            .bucketCount()
            .update(c -> new Count(Math.max(c.begun(), atLeast) + 1, c.done(), c.needed()))
            .begun();
    layout.bucket().put(key(folder, number), RecordCodec.encode(number));
    catalog
        .bucketCount()
        .update(
            c ->
                number > c.begun()
                    ? c
                    : new Count(c.begun(), Math.max(c.done(), number), c.needed()));
  }

  /** A deletion that fails or is slow holds up nothing, and the next turns make up for it. */
  private void trim(Reading reading) {
    int surplus = Math.clamp(reading.numbers().size() - KEPT, 0, DELETED_AT_ONCE);
    for (long old : reading.numbers().subList(0, surplus)) {
      layout.tasks().once("an old count", () -> layout.bucket().delete(key(reading.folder(), old)));
    }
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
    Count before = catalog.bucketCount().read();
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
    return new Reading(folder, before, numbers, catalog.bucketCount().read());
  }

  private String folder() throws Unavailable {
    return BucketLayout.COUNTS + catalog.id() + "/";
  }

  private static String key(String folder, long number) {
    return folder + "%012d".formatted(number);
  }
}
