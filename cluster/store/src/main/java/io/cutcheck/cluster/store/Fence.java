package io.cutcheck.cluster.store;

import io.cutcheck.cluster.catalog.Catalog;
import io.cutcheck.cluster.catalog.file.DiscardCopies;
import io.cutcheck.cluster.catalog.file.HoldFence;
import io.cutcheck.cluster.catalog.file.RaiseFence;
import io.cutcheck.cluster.common.BackgroundTasks;
import io.cutcheck.cluster.common.Blob;
import io.cutcheck.cluster.common.Unavailable;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * This node's dealings with the fence. Any raise is safe, but one that overtakes a writer makes it
 * store its file again. So clean-up raises it only when it needs to, and only to a position that is
 * {@link #LAG} old, and a writer that takes longer holds it back.
 */
public final class Fence {
  public static final Duration LAG = Duration.ofSeconds(10);

  private static final Logger LOG = LoggerFactory.getLogger(Fence.class);
  private static final Duration SAMPLE_EVERY = Duration.ofSeconds(1);
  private static final Duration HOLD_EVERY = Duration.ofSeconds(3);
  private static final int DISCARD_ATTEMPTS = 10;

  /** Lets the fence rise again, some seconds after it is closed. */
  public interface Hold extends AutoCloseable {
    @Override
    void close();
  }

  private final Catalog catalog;
  private final BackgroundTasks tasks;
  private final Deque<Long> samples = new ArrayDeque<>();
  private volatile long agedPosition;

  public Fence(Catalog catalog, BackgroundTasks tasks) {
    this.catalog = catalog;
    this.tasks = tasks;
  }

  public void start() {
    tasks.repeat(
        "the fence's lag",
        SAMPLE_EVERY,
        () -> {
          samples.addLast(catalog.position());
          if (samples.size() > LAG.dividedBy(SAMPLE_EVERY)) {
            agedPosition = samples.removeFirst();
          }
        });
  }

  /** Whether the fence is now above the stamp. If not, it is too early: ask again. */
  public boolean raiseAbove(long stamp) throws Unavailable {
    long position = agedPosition;
    return stamp < position && stamp < catalog.execute(new RaiseFence(position));
  }

  /** For the time of a write. One that ends soon sends no command. */
  public Hold hold(long stamp) {
    var ended = new CountDownLatch(1);
    tasks.once(
        "holding the fence",
        () -> {
          while (!tasks.clock().await(HOLD_EVERY, ended::await)) {
            try {
              catalog.execute(new HoldFence(stamp));
            } catch (Unavailable e) {
              LOG.debug("can't hold the fence now", e);
            }
          }
        });
    return ended::countDown;
  }

  /** Asks for removal rows, without waiting. If that fails, the copies are set aside in time. */
  public void discard(FileName name, Blob blob, List<String> holders) {
    if (holders.isEmpty()) {
      return;
    }
    tasks.once(
        "discarding copies",
        () -> {
          for (int attempt = 0; attempt < DISCARD_ATTEMPTS; attempt++) {
            try {
              catalog.execute(new DiscardCopies(name.toString(), blob, holders));
              return;
            } catch (Unavailable e) {
              tasks.clock().sleep(HOLD_EVERY.multipliedBy(1 + attempt));
            }
          }
        });
  }
}
