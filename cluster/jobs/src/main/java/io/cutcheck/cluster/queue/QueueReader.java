package io.cutcheck.cluster.queue;

import io.cutcheck.cluster.catalog.Catalog;
import io.cutcheck.cluster.catalog.Key;
import io.cutcheck.cluster.catalog.check.CheckId;
import io.cutcheck.cluster.catalog.check.JobOrigin;
import io.cutcheck.cluster.catalog.queue.ReportUnreadableJobs;
import io.cutcheck.cluster.common.Clock;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.cluster.jobs.JobRecord;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.LongUnaryOperator;

/**
 * Keeps a {@link LeaseQueue} supplied from the catalog's rows, which are on the leader's own disk.
 * Only the head of each line is in memory, so a backlog may have any length.
 */
final class QueueReader {
  private static final Duration REVIEW_EVERY = Duration.ofMillis(500);
  private static final Duration START_OVER_EVERY = Duration.ofSeconds(10);

  /** A record that is older is read again before it is granted. */
  private static final Duration FRESH = Duration.ofSeconds(1);

  /** Reading goes through every line, so it rests for longer where there are many. */
  private static final Duration REST_A_LINE = Duration.ofNanos(100_000);

  private static final int LEAST_HEADS = 512;

  private static final int MOST_CURSORS = 40_000;
  private static final int MOST_REPORTED = 100;

  private record Read(JobRecord job, long atNanos) {}

  private record LineName(JobOrigin origin, String batch) {}

  private final Catalog catalog;
  private final LeaseQueue queue;
  private final LongUnaryOperator cost;
  private final Clock clock;
  private final AtomicBoolean changed = new AtomicBoolean(true);
  private final SequencedMap<CheckId, Read> fresh = new LinkedHashMap<>();

  /** They outlast their lines for a while, so that no read walks over deleted rows. */
  private final SequencedMap<LineName, Key> cursors = new LinkedHashMap<>();

  /** The lines that have more jobs than were read, with how many of each then waited. */
  private final Map<LineName, Integer> unread = new LinkedHashMap<>();

  private long readAtNanos;
  private long reviewedAtNanos;
  private long startedOverAtNanos;
  private int lines;
  private volatile long backlog;

  /**
   * @param cost that of a trace of so many bytes
   */
  QueueReader(Catalog catalog, LeaseQueue queue, LongUnaryOperator cost, Clock clock) {
    this.catalog = catalog;
    this.queue = queue;
    this.cost = cost;
    this.clock = clock;
    startedOverAtNanos = clock.nanoTime();
    reviewedAtNanos = startedOverAtNanos - REVIEW_EVERY.toNanos();
  }

  /** Any thread may call it. */
  void noteChange() {
    changed.set(true);
  }

  /** How many jobs the rows had when they were last read. Any thread may ask. */
  long backlog() {
    return backlog;
  }

  /** Whether {@link #readOn} has anything to do. */
  boolean isDue() {
    return (changed.get() || isAnyShort())
        && clock.hasElapsed(REST_A_LINE.multipliedBy(lines - 1L), readAtNanos);
  }

  private boolean isAnyShort() {
    return !queue.isHearing()
        && unread.entrySet().stream()
            .anyMatch(
                it ->
                    2 * queue.waitingIn(it.getKey().origin, it.getKey().batch)
                        <= it.getValue() / 2);
  }

  /** Reads the lines that are short of jobs. */
  void readOn() throws Unavailable {
    changed.set(false);
    var asked = new ArrayList<QueueQueries.Cursor>();
    cursors.forEach(
        (line, last) -> {
          // While it listens, older jobs are in no line, and would be read without end.
          int waiting =
              queue.isHearing() && unread.containsKey(line)
                  ? Short.MAX_VALUE
                  : queue.waitingIn(line.origin, line.batch);
          asked.add(new QueueQueries.Cursor(line.origin, line.batch, last, waiting));
        });
    List<QueueQueries.Head> heads =
        catalog.readRecent(new QueueQueries.Heads(asked, Math.max(LEAST_HEADS, 2 * queue.reach())));
    unread.clear();
    for (QueueQueries.Head head : heads) {
      var line = new LineName(head.origin(), head.line());
      head.jobs().forEach(this::add);
      cursors.putLast(line, head.last());
      if (head.more()) {
        unread.put(line, queue.waitingIn(line.origin, line.batch));
      }
    }
    while (cursors.size() > Math.min(MOST_CURSORS, heads.size() + 16)) {
      cursors.pollFirstEntry();
    }
    backlog = heads.stream().mapToLong(QueueQueries.Head::count).sum();
    lines = heads.size();
    readAtNanos = clock.nanoTime();
    List<CheckId> unreadable =
        heads.stream().flatMap(it -> it.unreadable().stream()).limit(MOST_REPORTED).toList();
    if (!unreadable.isEmpty()) {
      catalog.execute(new ReportUnreadableJobs(unreadable));
    }
  }

  /** Adds or removes each of these jobs, as the rows have it now. */
  void lookUp(List<CheckId> ids) throws Unavailable {
    if (ids.isEmpty()) {
      return;
    }
    var gone = new LinkedHashSet<>(ids);
    for (JobRecord job : catalog.readRecent(new QueueQueries.Records(ids))) {
      gone.remove(job.id());
      add(job);
    }
    gone.forEach(queue::remove);
  }

  private void add(JobRecord job) {
    queue.add(Ticket.of(job, cost.applyAsLong(job.run().facts().memoryBytes())));
    fresh.putLast(job.id(), new Read(job, clock.nanoTime()));
  }

  /** Forgets the records that are too old to be granted. */
  void forgetStale() {
    while (!fresh.isEmpty() && clock.hasElapsed(FRESH, fresh.firstEntry().getValue().atNanos)) {
      fresh.pollFirstEntry();
    }
  }

  Optional<JobRecord> record(CheckId id) {
    return Optional.ofNullable(fresh.get(id)).map(Read::job);
  }

  /** Now and then, removes the jobs that were cancelled, and looks for any that it has missed. */
  void reviewIfDue() throws Unavailable {
    if (!clock.hasElapsed(REVIEW_EVERY.plus(queue.period()).dividedBy(2), reviewedAtNanos)) {
      return;
    }
    List<Ticket> jobs = queue.outOfLine();
    QueueQueries.Review review =
        catalog.readRecent(new QueueQueries.Reviewing(jobs.stream().map(Ticket::key).toList()));
    review.gone().forEach(at -> queue.remove(jobs.get(at).check()));
    queue.setMostMemoryOfNodes(review.mostMemoryOfNodes());
    reviewedAtNanos = clock.nanoTime();
    if (clock.hasElapsed(START_OVER_EVERY, startedOverAtNanos)) {
      startedOverAtNanos = reviewedAtNanos;
      readOn();
      if (unread.isEmpty() && backlog > queue.size()) {
        cursors.clear();
        noteChange();
      }
    }
  }
}
