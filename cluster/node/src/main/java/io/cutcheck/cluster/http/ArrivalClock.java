package io.cutcheck.cluster.http;

import io.cutcheck.cluster.catalog.call.Call;
import io.cutcheck.cluster.common.BackgroundTasks;
import io.cutcheck.cluster.common.Clock;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.cluster.common.Vitals;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Optional;
import java.util.concurrent.Semaphore;
import java.util.function.LongSupplier;

/**
 * Gives each writing call its position: the state of the catalog that it was meant for.
 *
 * <p>A call may have waited before the node took it up: in the socket of a paused node, or for the
 * catalog. If its client has given up meanwhile, the connection is usually closed, but the close of
 * a client that is cut off never arrives. So this notices when the node has stood still, and dates
 * the calls that may have waited back to where the catalog was before. That is a guess on the safe
 * side, and not needed for a client that says at which position it has sent its call.
 */
public final class ArrivalClock implements AutoCloseable {
  static final Duration TICK = Duration.ofMillis(50);

  static final String SENT_AT = "Cutcheck-Sent-At";

  /** A longer time between two ticks is a pause. */
  private static final Duration PAUSE = Duration.ofMillis(250);

  /**
   * How long a node may take to read what has waited. That is counted in turns of a thread like
   * those that read calls, so it is a second on an idle node, and longer on one that is behind.
   */
  private static final int TURNS_TO_CATCH_UP = 20;

  /** How long a node may take to note the arrival of a call that it has read. */
  static final Duration PROMPT = Duration.ofSeconds(1);

  /** Half a minute of turns, if the catalog changes in each. */
  private static final int REMEMBERED = 600;

  /** Asks the catalog for a position that follows all that was acknowledged before. */
  public interface Barrier {
    long position() throws Unavailable;
  }

  private record Sighting(long nanos, long position) {}

  private record EarlySighting(long turn, long position) {}

  private final Barrier barrier;
  private final LongSupplier known;
  private final Clock clock;
  private final Deque<Sighting> sightings = new ArrayDeque<>();
  private final Deque<EarlySighting> early = new ArrayDeque<>();
  private final Thread ticker =
      Thread.ofPlatform().daemon().name("pauses").unstarted(Vitals.outlastingFullHeap(this::watch));
  private final Semaphore turnIsDue = new Semaphore(0);
  private long tickedAtNanos;
  private Instant tickedAt;
  private long turns;
  private int turnsLeft;
  private long caughtUpAtNanos;

  /**
   * @param known the newest position that this node has heard of, which may lag
   */
  public ArrivalClock(Barrier barrier, LongSupplier known, Clock clock) {
    this.barrier = barrier;
    this.known = known;
    this.clock = clock;
    tickedAtNanos = clock.nanoTime();
    tickedAt = clock.now();
    caughtUpAtNanos = tickedAtNanos;
  }

  public void start(BackgroundTasks tasks) {
    ticker.start();
    tasks.repeat(
        "turns",
        Duration.ZERO,
        () -> {
          turnIsDue.acquire();
          turnIsDue.drainPermits();
          turn();
        });
  }

  /** Takes the call up before the handler reads its body, or anything from the catalog. */
  void handle(HttpCall call, Routes.Handler handler) throws IOException, InterruptedException {
    Optional<String> stated = call.requestHeader(SENT_AT);
    call.arrivedAs(
        stated.isPresent()
            ? Call.at(parse(stated.get()))
            : arrivalOf(call.beganAtNanos()).asUndated());
    handler.handle(call);
  }

  private static long parse(String position) {
    if (!position.matches("[0-9]{1,18}")) {
      throw new HttpProblem(400, SENT_AT + " must be what GET /v1/cluster/position has answered");
    }
    return Long.parseLong(position);
  }

  Call arrivalOf(long beganAtNanos) throws Unavailable {
    long now = barrier.position();
    return Call.between(dated(now, beganAtNanos), now);
  }

  void turn() {
    // Read first, so that a pause in between makes it count as early.
    sighted(known.getAsLong());
  }

  /**
   * What is seen just after a pause is younger than the calls that are still to be read, so it
   * counts only once they are. It must count then, or a node that keeps pausing would refuse a call
   * for ever.
   */
  private synchronized void sighted(long position) {
    tick();
    turns++;
    if (turnsLeft == 0) {
      early.clear();
      remember(position);
      return;
    }
    turnsLeft--;
    caughtUpAtNanos = clock.nanoTime();
    early.addFirst(new EarlySighting(turns, position));
    while (turns - early.getLast().turn() >= TURNS_TO_CATCH_UP) {
      remember(early.removeLast().position());
    }
  }

  private void remember(long position) {
    if (sightings.isEmpty() || sightings.getFirst().position() != position) {
      sightings.addFirst(new Sighting(clock.nanoTime(), position));
    }
    if (sightings.size() > REMEMBERED) {
      sightings.removeLast();
    }
  }

  /** The time of day counts too, since on some machines the other clock stops while they sleep. */
  private synchronized void tick() {
    Instant now = clock.now();
    if (clock.hasElapsed(PAUSE, tickedAtNanos) || now.isAfter(tickedAt.plus(PAUSE))) {
      turnsLeft = TURNS_TO_CATCH_UP;
    }
    tickedAtNanos = clock.nanoTime();
    tickedAt = now;
  }

  private synchronized long dated(long now, long beganAtNanos) {
    tick();
    if (turnsLeft == 0
        && beganAtNanos - caughtUpAtNanos >= 0
        && !clock.hasElapsed(PROMPT, beganAtNanos)) {
      return now;
    }
    return sightings.stream()
        .filter(sighting -> sighting.nanos() - beganAtNanos < 0)
        .mapToLong(sighting -> Math.min(now, sighting.position()))
        .findFirst()
        .orElse(0);
  }

  private synchronized boolean wouldLearnFrom(long position) {
    return turnsLeft > 0
        || !early.isEmpty()
        || sightings.isEmpty()
        || sightings.getFirst().position() != position;
  }

  private void watch() {
    try {
      while (true) {
        clock.sleep(TICK);
        tick();
        if (wouldLearnFrom(known.getAsLong())) {
          turnIsDue.release();
        }
      }
    } catch (InterruptedException closed) {
      Thread.currentThread().interrupt();
    }
  }

  @Override
  public void close() {
    ticker.interrupt();
  }
}
