package io.cutcheck.cluster.queue;

import io.cutcheck.cluster.catalog.CatalogCodec;
import io.cutcheck.cluster.common.BackgroundTasks;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.cluster.peer.Member;
import io.cutcheck.cluster.peer.Peers;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.function.Consumer;

/**
 * Carries calls to one node that is nearer to the leader, many to a request. Each request brings
 * back whatever answers are ready, so another follows while any call is open. Requests keep to the
 * {@link QueuePace}, but for a few after a rest.
 */
final class QueueUplink {
  static final String PATH = "/peer/queue/calls";

  private static final Duration GRACE = Duration.ofSeconds(5);
  private static final Duration GIVES_UP_AFTER = Duration.ofMinutes(1);
  private static final int MOST_REQUESTS = 4;
  private static final int AFTER_A_REST = 3;

  record Calls(String from, List<WorkCall> calls) {}

  /**
   * @param grant null if the caller should try again
   */
  record Reply(String call, Grant grant) {}

  private record Open(Consumer<Grant> reply, long atNanos) {}

  private final String node;
  private final Peers peers;
  private final BackgroundTasks tasks;
  private final Runnable wake;
  private final List<WorkCall> unsent = new ArrayList<>();
  private final SequencedMap<String, Open> open = new LinkedHashMap<>();
  private int requests;

  /** When the next request would be due if all so far had kept to the pace. */
  private long dueAtNanos;

  private boolean closed;

  /**
   * @param wake has {@link #sendIfDue} called soon
   */
  QueueUplink(String node, Peers peers, BackgroundTasks tasks, Runnable wake) {
    this.node = node;
    this.peers = peers;
    this.tasks = tasks;
    this.wake = wake;
    dueAtNanos = tasks.clock().nanoTime();
  }

  String node() {
    return node;
  }

  void submit(WorkCall call, Consumer<Grant> reply) {
    if (add(call, reply)) {
      wake.run();
    } else {
      reply.accept(null);
    }
  }

  private synchronized boolean add(WorkCall call, Consumer<Grant> reply) {
    return !closed
        && open.putIfAbsent(call.id(), new Open(reply, tasks.clock().nanoTime())) == null
        && unsent.add(call);
  }

  /** Returns how long the pace holds the next request back, or zero. */
  synchronized Duration sendIfDue(boolean isKeeper) {
    while (!open.isEmpty()
        && tasks.clock().hasElapsed(GIVES_UP_AFTER, open.firstEntry().getValue().atNanos)) {
      open.pollFirstEntry();
    }
    if (!unsent.isEmpty() && requests < MOST_REQUESTS || !open.isEmpty() && requests == 0) {
      long now = tasks.clock().nanoTime();
      long pace = QueuePace.betweenRequests(peers.all().size(), open.size(), isKeeper).toNanos();
      long early = dueAtNanos - now - (AFTER_A_REST - 1) * pace;
      if (early > 0) {
        return Duration.ofNanos(early);
      }
      dueAtNanos = now + Math.max(0, dueAtNanos - now) + pace;
      var calls = new Calls(peers.self().id(), List.copyOf(unsent));
      unsent.clear();
      requests++;
      tasks.once("passing on calls to the queue", () -> send(calls));
    }
    return Duration.ZERO;
  }

  private void send(Calls calls) throws IOException {
    boolean answered = false;
    try {
      Member peer = peers.find(node).orElseThrow(() -> new Unavailable(node + " is no member"));
      for (Reply reply :
          peers.call(
              peer,
              PATH,
              CatalogCodec.write(calls),
              QueuePace.poll(peers.all().size()).plus(GRACE),
              in -> CatalogCodec.MAPPER.readValue(in, Reply[].class))) {
        take(reply.call).ifPresent(it -> it.reply.accept(reply.grant));
      }
      answered = true;
    } finally {
      if (!answered) {
        refuseAll();
      }
      synchronized (this) {
        requests--;
      }
      wake.run();
    }
  }

  private synchronized Optional<Open> take(String call) {
    return Optional.ofNullable(open.remove(call));
  }

  /** Its callers try again, by another way. */
  void close() {
    synchronized (this) {
      closed = true;
    }
    refuseAll();
  }

  private void refuseAll() {
    List<Open> all;
    synchronized (this) {
      all = List.copyOf(open.values());
      open.clear();
      unsent.clear();
    }
    all.forEach(it -> it.reply.accept(null));
  }
}
