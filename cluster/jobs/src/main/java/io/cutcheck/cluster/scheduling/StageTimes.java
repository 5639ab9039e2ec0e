package io.cutcheck.cluster.scheduling;

import io.cutcheck.cluster.common.Clock;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/**
 * Where uploaded runs spend their time on this node, from the first byte to the final verdicts. The
 * metrics have the totals, and the node's status has the last few runs.
 */
public final class StageTimes {
  private static final int REMEMBERED = 20;

  /** In the order in which a run passes them. */
  public enum Stage {
    /** The client sends the tar. */
    RECEIVING,
    /**
     * The run is copied and recorded. It is acknowledged after this, if its client prefers that.
     */
    STORING,
    /** Any other client waits for this, while some machine has the job. */
    WAITING_TO_VALIDATE,
    WAITING_TO_CHECK,
    VALIDATING,
    /** The run is read again, because its job has moved, or is not its first. */
    RELOADING,
    CHECKING,
    PUBLISHING;

    String label() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  /** One stage of the last {@code runs} runs that passed it. */
  public record Recent(String stage, int runs, double meanSeconds, double longestSeconds) {}

  private final MeterRegistry metrics;
  private final Clock clock;
  private final Map<Stage, Deque<Duration>> recent = new EnumMap<>(Stage.class);

  public StageTimes(MeterRegistry metrics, Clock clock) {
    this.metrics = metrics;
    this.clock = clock;
  }

  /** The time at which a stage begins. */
  public long now() {
    return clock.nanoTime();
  }

  /** Records a stage that ends now, and returns the time at which the next one begins. */
  public synchronized long end(Stage stage, long beganAtNanos) {
    Duration time = clock.since(beganAtNanos);
    Timer.builder("cutcheck.stage")
        .tag("stage", stage.label())
        .description("the time that runs have spent in each stage")
        .register(metrics)
        .record(time);
    Deque<Duration> last = recent.computeIfAbsent(stage, _ -> new ArrayDeque<>());
    last.addLast(time);
    if (last.size() > REMEMBERED) {
      last.removeFirst();
    }
    return now();
  }

  public synchronized List<Recent> recent() {
    return recent.keySet().stream().map(this::summarize).toList();
  }

  private Recent summarize(Stage stage) {
    var millis = recent.get(stage).stream().mapToLong(Duration::toMillis).summaryStatistics();
    return new Recent(
        stage.label(),
        (int) millis.getCount(),
        Math.round(millis.getAverage()) / 1e3,
        millis.getMax() / 1e3);
  }
}
