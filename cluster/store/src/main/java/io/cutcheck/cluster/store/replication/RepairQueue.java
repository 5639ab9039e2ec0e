package io.cutcheck.cluster.store.replication;

import io.cutcheck.cluster.catalog.file.FileRow;
import io.cutcheck.cluster.common.Clock;
import io.cutcheck.cluster.store.Fence;
import io.cutcheck.cluster.store.FileName;
import io.cutcheck.cluster.store.repair.RepairScan;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;

/**
 * The files that this node has to look at, each with the time when that is due. Nothing here needs
 * to survive a restart, and what does not fit is dropped: a {@link RepairScan} finds it again.
 *
 * <p>Ordinary repairs are {@linkplain RepairThrottle throttled}, and may take minutes between them.
 * So each file first has its copies counted, in a lane that also mends those that are down to one.
 */
public final class RepairQueue {
  private static final int MOST_FILES = 100_000;

  /** Long enough, as a rule, for a copy that is under way or a command that names the file. */
  static final Duration SOON = Duration.ofSeconds(1);

  private static final Duration FIRST_RETRY = Duration.ofSeconds(2);
  private static final Duration LONGEST_RETRY = Duration.ofSeconds(30);

  /** What is known of a file that may lack a copy. */
  private static final class Lack {
    private Duration retry = FIRST_RETRY;
    private Long writtenAtNanos;
    private Long deniedAtNanos;

    /** Its row, as long as nothing else speaks against it than where its replicas are. */
    private FileRow misplaced;
  }

  private final Clock clock;
  private final Map<FileName, Lack> lacking = new LinkedHashMap<>();

  private final FileDelayQueue uncounted;
  private final FileDelayQueue paced;
  private boolean overflowed;

  public RepairQueue(Clock clock) {
    this.clock = clock;
    uncounted = new FileDelayQueue(clock);
    paced = new FileDelayQueue(clock);
  }

  /** The file may have fewer copies than it should. */
  public synchronized void lacking(FileName file, Duration delay) {
    if (lack(file) != null) {
      uncounted.schedule(file, delay);
    }
  }

  /** A copy was missed, as it may be again and again. That hastens no retry. */
  public void missing(FileName file) {
    missing(file, SOON);
  }

  synchronized void missing(FileName file, Duration delay) {
    if (!(lacking.get(file) instanceof Lack known) || known.misplaced != null) {
      lacking(file, delay);
    }
  }

  /** A survey has found replicas away, draining, too few or too close. That hastens no retry. */
  public synchronized void misplaced(FileRow row, Duration delay) {
    FileName file = FileName.parse(row.name());
    if ((!(lacking.get(file) instanceof Lack known) || known.misplaced != null)
        && lack(file) instanceof Lack lack) {
      lack.misplaced = row;
      uncounted.schedule(file, delay);
    }
  }

  /** The same, of a file that the catalog may not have yet. */
  synchronized void lackingOnceNamed(FileName file) {
    if (lack(file) instanceof Lack lack) {
      lack.writtenAtNanos = clock.nanoTime();
      uncounted.schedule(file, SOON);
    }
  }

  /** Has the file looked at, in case the node that should do so can't. */
  public synchronized void suspect(FileName file, Duration delay) {
    if (uncounted.size() < MOST_FILES && !lacking.containsKey(file)) {
      uncounted.schedule(file, delay);
    }
  }

  /** Notes whether its replicas deny the file. Returns for how long they have, without a break. */
  public synchronized Duration denied(FileName file, boolean denied) {
    Lack lack = denied ? lack(file) : lacking.get(file);
    if (lack == null) {
      return Duration.ZERO;
    }
    if (!denied || lack.deniedAtNanos == null) {
      lack.deniedAtNanos = denied ? clock.nanoTime() : null;
      return Duration.ZERO;
    }
    return clock.since(lack.deniedAtNanos);
  }

  /** It has more than one copy, and takes its turn. */
  public synchronized void defer(FileName file) {
    if (lack(file) != null) {
      paced.schedule(file, Duration.ZERO);
    }
  }

  /** It is still lacking. Each retry waits longer than the last. */
  public synchronized void retry(FileName file) {
    if (lack(file) instanceof Lack lack) {
      uncounted.schedule(file, lack.retry);
      Duration longer = lack.retry.multipliedBy(3).dividedBy(2);
      lack.retry = longer.compareTo(LONGEST_RETRY) < 0 ? longer : LONGEST_RETRY;
    }
  }

  /** The catalog does not name it. One that was just written may yet be. */
  public synchronized void unnamed(FileName file) {
    if (lacking.get(file) instanceof Lack lack
        && lack.writtenAtNanos != null
        && !clock.hasElapsed(Fence.LAG, lack.writtenAtNanos)) {
      uncounted.schedule(file, SOON);
    } else {
      forget(file);
    }
  }

  public synchronized void forget(FileName file) {
    if (lacking.remove(file) != null) {
      uncounted.cancel(file);
      paced.cancel(file);
    }
  }

  /**
   * Nodes have come or gone, so any file may now be mended, or be down to one copy. Those that only
   * waited for a node cost no call when it is back, since it surveys its own disk.
   *
   * @param delay after how long a file with that row needs a look, if at all
   */
  public synchronized void countAgain(Function<FileRow, Optional<Duration>> delay) {
    for (FileName file : List.copyOf(lacking.keySet())) {
      Lack lack = lacking.get(file);
      lack.retry = FIRST_RETRY;
      (lack.misplaced == null ? Optional.of(Duration.ZERO) : delay.apply(lack.misplaced))
          .ifPresentOrElse(time -> uncounted.schedule(file, time), () -> forget(file));
    }
  }

  /** Those that may have fewer replicas than this. */
  public synchronized List<FileName> filesWithFewerThan(int replicas, int most) {
    return lacking.entrySet().stream()
        .filter(
            it ->
                !(it.getValue().misplaced instanceof FileRow row)
                    || row.replicas().size() < replicas)
        .map(Map.Entry::getKey)
        .limit(most)
        .toList();
  }

  public synchronized List<FileName> lackingFiles() {
    return List.copyOf(lacking.keySet());
  }

  public synchronized boolean hasOverflowed() {
    return overflowed;
  }

  /** True once after files were dropped, when there is room for them. */
  public synchronized boolean hasRoomAgain() {
    boolean again = overflowed && lacking.size() < MOST_FILES / 2;
    overflowed &= !again;
    return again;
  }

  public FileDelayQueue uncounted() {
    return uncounted;
  }

  public FileDelayQueue paced() {
    return paced;
  }

  /** Null if there is no room. */
  private Lack lack(FileName file) {
    Lack lack = lacking.get(file);
    if (lack == null && lacking.size() < MOST_FILES) {
      lack = new Lack();
      lacking.put(file, lack);
    }
    overflowed |= lack == null;
    if (lack != null) {
      lack.misplaced = null;
    }
    return lack;
  }
}
