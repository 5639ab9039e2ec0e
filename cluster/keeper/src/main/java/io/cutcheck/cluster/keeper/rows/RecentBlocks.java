package io.cutcheck.cluster.keeper.rows;

import io.cutcheck.cluster.archive.BlockId;
import io.cutcheck.cluster.archive.LogBlock;
import io.cutcheck.cluster.archive.LogPosition;
import io.cutcheck.cluster.catalog.Key;
import io.cutcheck.cluster.catalog.Row;
import io.cutcheck.cluster.common.Clock;
import io.cutcheck.cluster.keeper.ConditionWaiter;
import io.cutcheck.cluster.keeper.rpc.LogCall;
import io.cutcheck.cluster.keeper.rpc.WatchedPrefix;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Semaphore;
import java.util.stream.IntStream;

/** The blocks that a keeper has applied last, from which it feeds followers and watches. */
public final class RecentBlocks {
  private static final long MOST_BYTES = 16 << 20;
  private static final int BYTES_AN_OBJECT = 64;
  private static final int MOST_BLOCKS = 4096;
  private static final long MOST_BYTES_AN_ANSWER = 2 << 20;

  /** The keys are sorted. */
  private record Applied(LogBlock block, List<Key> keys, long bytes) {
    boolean touches(Key prefix) {
      int found = Collections.binarySearch(keys, prefix);
      return found >= 0 || -found - 1 < keys.size() && keys.get(-found - 1).startsWith(prefix);
    }
  }

  private final Clock clock;
  private final ConditionWaiter grown;
  private final Deque<Applied> blocks = new ArrayDeque<>();
  private final Map<Semaphore, List<WatchedPrefix>> waiting = new LinkedHashMap<>();
  private long bytes;
  private volatile LogPosition newest;

  RecentBlocks(Clock clock) {
    this.clock = clock;
    grown = new ConditionWaiter(clock);
  }

  /** The rows have been replaced by those of this position, or with null by none. */
  synchronized void restart(LogPosition at) {
    blocks.clear();
    bytes = 0;
    newest = at;
    waiting.keySet().forEach(Semaphore::release);
    grown.fire();
  }

  synchronized void add(LogBlock block, List<Row> changes, LogPosition after) {
    List<Key> keys = changes.stream().map(Row::key).toList();
    long keyBytes = keys.stream().mapToLong(key -> key.bytes().length + BYTES_AN_OBJECT).sum();
    var applied = new Applied(block, keys, block.encoded().length + keyBytes);
    blocks.add(applied);
    bytes += applied.bytes();
    while (blocks.size() > 1 && (bytes > MOST_BYTES || blocks.size() > MOST_BLOCKS)) {
      bytes -= blocks.remove().bytes();
    }
    newest = after;
    waiting.forEach(
        (wake, prefixes) -> {
          if (prefixes.stream().anyMatch(watched -> applied.touches(watched.prefix()))) {
            wake.release();
          }
        });
    grown.fire();
  }

  /** The position of the rows, or null. */
  public LogPosition newest() {
    return newest;
  }

  public synchronized Optional<LogBlock> last() {
    return Optional.ofNullable(blocks.peekLast()).map(Applied::block);
  }

  /** Whether the rows come to the position, in its cluster, within the time. */
  public boolean await(LogPosition wanted, Duration limit) throws InterruptedException {
    return grown.await(
        limit,
        () ->
            newest instanceof LogPosition at
                && at.cluster() == wanted.cluster()
                && at.position() >= wanted.position());
  }

  /** Those that follow the given one, which may be null. If they are gone, the last alone. */
  public List<LogBlock> after(BlockId known, Duration wait) throws InterruptedException {
    grown.await(wait, () -> last().filter(block -> !block.id().equals(known)).isPresent());
    return after(known);
  }

  private synchronized List<LogBlock> after(BlockId known) {
    var following = new ArrayDeque<LogBlock>();
    for (Applied applied : blocks.reversed()) {
      if (applied.block().id().equals(known)) {
        return List.of();
      }
      following.addFirst(applied.block());
      if (applied.block().previous().equals(known)) {
        long[] taken = {0};
        return following.stream()
            .takeWhile(block -> (taken[0] += block.encoded().length) <= MOST_BYTES_AN_ANSWER)
            .toList();
      }
    }
    return last().stream().toList();
  }

  /** Waits until one of the prefixes may have changed, or the semaphore is released. */
  public LogCall.Changes awaitChanges(List<WatchedPrefix> prefixes, Semaphore wake, Duration limit)
      throws InterruptedException {
    synchronized (this) {
      LogCall.Changes already = changes(prefixes);
      if (!already.changed().isEmpty()) {
        return already;
      }
      waiting.put(wake, prefixes);
    }
    try {
      clock.await(limit, wake::tryAcquire);
      return changes(prefixes);
    } finally {
      synchronized (this) {
        waiting.remove(wake);
      }
    }
  }

  private synchronized LogCall.Changes changes(List<WatchedPrefix> prefixes) {
    return new LogCall.Changes(
        newest,
        IntStream.range(0, prefixes.size())
            .filter(index -> mayHaveChanged(prefixes.get(index)))
            .boxed()
            .toList());
  }

  private boolean mayHaveChanged(WatchedPrefix watched) {
    if (newest == null || newest.position() == watched.since()) {
      return false;
    }
    for (Applied applied : blocks.reversed()) {
      if (applied.touches(watched.prefix())) {
        return true;
      }
      if (applied.block().previous().position() == watched.since()) {
        return false;
      }
    }
    return true;
  }
}
