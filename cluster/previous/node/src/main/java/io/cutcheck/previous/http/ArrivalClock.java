package io.cutcheck.previous.http;

import io.cutcheck.previous.catalog.CallArrival;
import io.cutcheck.previous.catalog.Catalog;
import io.cutcheck.cluster.common.BackgroundTasks;
import io.cutcheck.cluster.common.Clock;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.cluster.common.Vitals;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Gives each writing call its {@link CallArrival}.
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

  private static final Duration LOOK_EVERY = Duration.ofMillis(500);
  private static final int REMEMBERED = 64;

  private record Sighting(long nanos, CallArrival place) {}

  private record EarlySighting(long turn, CallArrival place) {}

  private record Answer(long nanos, long call) {}

  private final Catalog catalog;
  private final Clock clock;
  private final Deque<Sighting> sightings = new ArrayDeque<>();
  private final Deque<EarlySighting> early = new ArrayDeque<>();
  private final Deque<Answer> answers = new ArrayDeque<>();
  private final Thread ticker =
      Thread.ofPlatform().daemon().name("pauses").unstarted(Vitals.outlastingFullHeap(this::watch));
  private long tickedAtNanos;
  private Instant tickedAt;
  private long turns;
  private int turnsLeft;
  private long caughtUpAtNanos;

  public ArrivalClock(Catalog catalog, Clock clock) {
    this.catalog = catalog;
    this.clock = clock;
    tickedAtNanos = clock.nanoTime();
    tickedAt = clock.now();
    caughtUpAtNanos = tickedAtNanos;
  }

  public void start(BackgroundTasks tasks) {
    ticker.start();
    tasks.repeat("turns", TICK, this::turn);
    tasks.repeat("arrivals", LOOK_EVERY, this::look);
  }

  /** Takes the call up before the handler reads its body, or anything from the catalog. */
  void handle(HttpCall call, Routes.Handler handler) throws IOException, InterruptedException {
    CallArrival found = arrivalOf(call.beganAtNanos());
    CallArrival arrival = call.requestHeader(SENT_AT).map(at -> stated(at, found)).orElse(found);
    call.arrived(arrival, catalog.marks(), () -> answered(arrival));
    handler.handle(call);
  }

  private static CallArrival stated(String position, CallArrival found) {
    try {
      return CallArrival.sentAt(position, found.nonce());
    } catch (NumberFormatException e) {
      throw new HttpProblem(400, SENT_AT + " must be what GET /v1/cluster/position has answered");
    }
  }

  CallArrival arrivalOf(long beganAtNanos) throws Unavailable {
    catalog.catchUp();
    catalog.marks().noteConnection();
    return dated(catalog.marks().arrival(ThreadLocalRandom.current().nextLong()), beganAtNanos);
  }

  void look() throws Unavailable {
    catalog.marks().noteConnection();
    sighted(catalog.marks().arrival(0));
  }

  synchronized void turn() {
    tick();
    if (turnsLeft > 0) {
      turnsLeft--;
      caughtUpAtNanos = clock.nanoTime();
    }
    turns++;
    while (!early.isEmpty() && turns - early.getLast().turn() >= TURNS_TO_CATCH_UP) {
      remember(sightings, new Sighting(clock.nanoTime(), early.removeLast().place()));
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

  private synchronized CallArrival dated(CallArrival now, long beganAtNanos) {
    tick();
    if (turnsLeft == 0
        && beganAtNanos - caughtUpAtNanos >= 0
        && !clock.hasElapsed(PROMPT, beganAtNanos)) {
      return now;
    }
    CallArrival before =
        sightings.stream()
            .filter(sighting -> sighting.nanos() - beganAtNanos < 0)
            .map(Sighting::place)
            .findFirst()
            .orElse(null);
    List<Long> answered =
        answers.stream().filter(it -> it.nanos() - beganAtNanos < 0).map(Answer::call).toList();
    return now.orAsEarlyAs(before, answered);
  }

  /**
   * What is seen just after a pause is younger than the calls that are still to be read, so it
   * counts only once they are. It must count then, or a node that keeps pausing would refuse a call
   * for ever.
   */
  private synchronized void sighted(CallArrival place) {
    tick();
    if (turnsLeft == 0) {
      early.clear();
      remember(sightings, new Sighting(clock.nanoTime(), place));
    } else {
      remember(early, new EarlySighting(turns, place));
    }
  }

  private synchronized void answered(CallArrival call) {
    remember(answers, new Answer(clock.nanoTime(), call.nonce()));
  }

  private static <T> void remember(Deque<T> newestFirst, T item) {
    newestFirst.addFirst(item);
    if (newestFirst.size() > REMEMBERED) {
      newestFirst.removeLast();
    }
  }

  private void watch() {
    try {
      while (true) {
        clock.sleep(TICK);
        tick();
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
