package io.cutcheck.cluster.store.scratch;

import io.cutcheck.cluster.common.Clock;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The store's calls to its disk that are under way. A call that hangs can't be ended, but it can be
 * noticed, so that others need not wait for this node.
 */
public final class DiskActivity {
  /** A call on a large file gets longer. */
  private static final long SLOW_BYTES_A_MILLISECOND = 5_000;

  /** Something that waits for the disk, and for nothing else. */
  public interface DiskCall<T> {
    T run() throws IOException;
  }

  private final Clock clock;
  private final Map<Object, Long> dueAtNanos = new ConcurrentHashMap<>();

  public DiskActivity(Clock clock) {
    this.clock = clock;
  }

  public <T> T during(long bytes, DiskCall<T> call) throws IOException {
    var key = new Object();
    dueAtNanos.put(
        key, clock.nanoTime() + Duration.ofMillis(bytes / SLOW_BYTES_A_MILLISECOND).toNanos());
    try {
      return call.run();
    } finally {
      dueAtNanos.remove(key);
    }
  }

  /** Whether some call has taken this much longer than its bytes explain. */
  public boolean isLateBy(Duration time) {
    return dueAtNanos.values().stream().anyMatch(due -> clock.hasElapsed(time, due));
  }
}
