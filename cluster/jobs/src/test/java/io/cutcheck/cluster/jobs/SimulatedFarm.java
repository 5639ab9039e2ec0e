package io.cutcheck.cluster.jobs;

import io.cutcheck.cluster.common.Clock;
import io.cutcheck.cluster.jobs.FairLines.Ticket;
import io.cutcheck.cluster.simulation.SimulatedCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.DoubleSupplier;

/** One-core workers that pull from a {@link LeaseQueue}. A call costs them time, and it none. */
final class SimulatedFarm {
  private static final Duration ONE_WAY = Duration.ofMillis(1);
  private static final Duration WHILE_IDLE = Duration.ofMillis(50);

  private record Open(double seconds, long sentAtNanos) {}

  record Done(Ticket job, double seconds, double sentAt, double doneAt) {}

  final Map<String, Double> speeds = new HashMap<>();
  final List<Done> done = new ArrayList<>();
  final List<Ticket> begun = new ArrayList<>();

  private final SimulatedCluster cluster;
  private final Clock clock;
  private final long startNanos;
  private final Map<Ticket, Open> open = new TreeMap<>();
  private LeaseQueue queue;
  private long sent;

  SimulatedFarm(SimulatedCluster cluster, int workers) throws InterruptedException {
    this.cluster = cluster;
    clock = cluster.clock();
    replaceLeader();
    for (int i = 0; i < workers; i++) {
      start("w" + i);
    }
    sleep(2);
    startNanos = clock.nanoTime();
  }

  void start(String worker) throws InterruptedException {
    cluster.start(worker, "").tasks().once("working", () -> work(worker));
  }

  void replaceLeader() {
    queue = new LeaseQueue(clock.nanoTime());
    open.keySet().forEach(queue::add);
  }

  void send(long batch, double seconds) {
    var job = new Ticket(sent++, batch);
    open.put(job, new Open(seconds, clock.nanoTime()));
    queue.add(job);
  }

  /** At random moments, for so many seconds. */
  void offer(double jobsASecond, DoubleSupplier seconds, double during)
      throws InterruptedException {
    for (double end = now() + during; now() < end; ) {
      sleep(cluster.random().nextExponential() / jobsASecond);
      send(0, seconds.getAsDouble());
    }
  }

  /** Fails if a job is never done. */
  void finish() throws InterruptedException {
    for (double end = now() + 3600; !open.isEmpty(); sleep(1)) {
      if (now() > end) {
        throw new AssertionError(open.size() + " jobs are left");
      }
    }
  }

  void sleep(double seconds) throws InterruptedException {
    clock.sleep(Duration.ofNanos((long) (seconds * 1e9)));
  }

  double now() {
    return (clock.nanoTime() - startNanos) / 1e9;
  }

  private void work(String worker) throws InterruptedException {
    List<Ticket> held = List.of();
    double left = 0;
    double pace = 1;
    while (!Thread.currentThread().isInterrupted()) {
      clock.sleep(ONE_WAY);
      var call = new LeaseQueue.Call(worker, held, pace, 1 - held.size());
      LeaseQueue.Grant grant = queue.exchange(call, clock.nanoTime());
      if (!grant.begin().isEmpty()) {
        held = grant.begin();
        begun.addAll(held);
        left = open.get(held.getFirst()).seconds;
      }
      clock.sleep(ONE_WAY);
      if (!grant.ended().isEmpty()) {
        held = List.of();
      } else if (held.isEmpty()) {
        clock.sleep(WHILE_IDLE);
      } else {
        long start = clock.nanoTime();
        double speed = speeds.getOrDefault(worker, 1.0);
        double step = Math.min(left, speed * LeaseQueue.CALL_EVERY.toMillis() / 1000);
        sleep(step / speed);
        pace = step * 1e9 / Math.max(1, clock.nanoTime() - start);
        left -= step;
        if (left <= 0) {
          publish(held.getFirst());
          held = List.of();
        }
      }
    }
  }

  private void publish(Ticket job) {
    if (open.remove(job) instanceof Open was) {
      queue.remove(job);
      done.add(new Done(job, was.seconds, (was.sentAtNanos - startNanos) / 1e9, now()));
    }
  }
}
