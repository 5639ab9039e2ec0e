package io.cutcheck.cluster.keeper.upkeep;

import io.cutcheck.cluster.catalog.Transaction;
import io.cutcheck.cluster.catalog.cluster.Tick;
import io.cutcheck.cluster.keeper.LogContext;
import io.cutcheck.cluster.keeper.rpc.LogCall;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Measures the time for {@link Tick}s: the least that has passed on the leader's monotonic clock
 * and another keeper's. So one clock that leaps expires nothing. A lone keeper goes by its own.
 */
public final class ClusterClock implements AutoCloseable {
  private static final Duration EVERY = Duration.ofSeconds(5);

  private final LogContext context;
  private final AtomicLong unrecordedMillis = new AtomicLong();
  private final TermTask measuring;
  private Map<String, LogCall.ClockReading> readings = Map.of();
  private long ownNanos;
  private int roundsCutOff;
  private volatile boolean due;
  private volatile boolean unreachable;
  private volatile boolean hasSuccessor;

  public ClusterClock(LogContext context) {
    this.context = context;
    ownNanos = context.clock().nanoTime();
    measuring = new TermTask(context.tasks(), "measuring time", EVERY, this::measure);
  }

  private void measure() throws InterruptedException {
    List<String> others = context.otherKeepers();
    long now = context.clock().nanoTime();
    Map<String, LogCall.ClockReading> fresh = context.ask(others, LogCall.CLOCK, context.keeper());
    long nanos = now - ownNanos;
    boolean seconded = others.isEmpty();
    for (Map.Entry<String, LogCall.ClockReading> keeper : fresh.entrySet()) {
      if (readings.get(keeper.getKey()) instanceof LogCall.ClockReading last
          && last.process() == keeper.getValue().process()) {
        nanos = Math.min(nanos, keeper.getValue().nanos() - last.nanos());
        seconded = true;
      }
    }
    readings = fresh;
    ownNanos = now;
    unrecordedMillis.addAndGet(seconded ? Math.max(0, nanos / 1_000_000) : 0);
    due = true;
    boolean cutOff =
        !others.isEmpty() && fresh.values().stream().allMatch(LogCall.ClockReading::cutOff);
    roundsCutOff = cutOff ? roundsCutOff + 1 : 0;
    unreachable = roundsCutOff >= 2;
    hasSuccessor = fresh.values().stream().anyMatch(LogCall.ClockReading::follows);
  }

  public boolean isDue() {
    return due;
  }

  /** Has the next tick come at once. */
  public void hasten() {
    due = true;
  }

  /** It writes a row even if no time counts: the block is the archive's heartbeat. */
  public void record(Transaction tx) {
    if (due) {
      due = false;
      new Tick(Math.max(1, unrecordedMillis.getAndSet(0))).apply(tx);
    }
  }

  /** Whether, twice in a row, every other keeper was silent or found the leader so. */
  public boolean isUnreachable() {
    return unreachable;
  }

  /** Whether another keeper was following when it was last asked the time. */
  public boolean hasSuccessor() {
    return hasSuccessor;
  }

  @Override
  public void close() {
    measuring.close();
  }
}
