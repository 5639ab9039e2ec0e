package io.cutcheck.cluster.queue;

import io.cutcheck.cluster.catalog.Catalog;
import io.cutcheck.cluster.catalog.check.CheckId;
import io.cutcheck.cluster.catalog.queue.CheckTable;
import io.cutcheck.cluster.common.Clock;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.cluster.jobs.HeldJob;
import io.cutcheck.cluster.jobs.JobProgress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.function.LongUnaryOperator;
import java.util.stream.Stream;

/**
 * Serves the queue through one term of the catalog's leader, on one thread. Each round hears the
 * calls that have come, reads what they need, gives out jobs, and answers. A call with nothing to
 * hear waits here for news.
 */
final class QueueDesk {
  private static final Duration TICK = Duration.ofMillis(100);

  /** Time in which this leader could not listen counts against no lease. */
  private static final Duration LONGEST_TICK = Duration.ofMillis(250);

  /** Calls gather meanwhile, so that a busy leader makes few reads. */
  private static final Duration BETWEEN_ROUNDS = Duration.ofMillis(2);

  private static final Duration FOR_A_VIEW = Duration.ofSeconds(1);
  private static final int TAKERS_A_MILLISECOND = 10;
  private static final int MOST_WAITING = 50_000;

  /**
   * @param reply takes the answer, or null if the caller should try again
   */
  private record Pending(WorkCall call, Consumer<Grant> reply, long atNanos) {}

  private final Catalog catalog;
  private final Clock clock;
  private final LeaseQueue queue;
  private final QueueReader reader;
  private final BlockingQueue<Pending> inbox = new LinkedBlockingQueue<>(MOST_WAITING);
  private final BlockingQueue<Runnable> viewers = new LinkedBlockingQueue<>(MOST_WAITING);
  private final Semaphore woken = new Semaphore(0);
  private final Map<String, Pending> parked = new LinkedHashMap<>();
  private long tickedAtNanos;
  private volatile boolean closed;

  /**
   * @param cost that of a trace of so many bytes
   */
  QueueDesk(Catalog catalog, LongUnaryOperator cost, IntSupplier members, Clock clock)
      throws Unavailable {
    this.catalog = catalog;
    this.clock = clock;
    queue = new LeaseQueue(catalog.barrier(), members);
    reader = new QueueReader(catalog, queue, cost, clock);
    tickedAtNanos = clock.nanoTime();
  }

  /** Returns at once. The reply must not block. */
  void submit(WorkCall call, Consumer<Grant> reply) {
    if (!inbox.offer(new Pending(call, reply, clock.nanoTime()))) {
      reply.accept(null);
    }
    if (closed) {
      refuseInbox();
    }
    woken.release();
  }

  long backlog() {
    return reader.backlog();
  }

  /**
   * @param job or null
   */
  QueueView view(CheckId job) throws Unavailable, InterruptedException {
    var answer = new ArrayBlockingQueue<QueueView>(1);
    boolean asked = viewers.offer(() -> answer.add(viewNow(job)));
    woken.release();
    if (asked && clock.await(FOR_A_VIEW, answer::poll) instanceof QueueView view) {
      return view;
    }
    throw new Unavailable("the queue's leader has not answered in time");
  }

  private QueueView viewNow(CheckId job) {
    if (job != null) {
      Optional<Lease> lease = queue.leaseOf(job);
      JobProgress progress = lease.map(it -> it.progress).orElse(null);
      return new QueueView(
          0,
          0,
          lease.map(it -> it.taker.name).orElse(null),
          progress,
          progress == null && queue.mayBeUnheard(job));
    }
    Takers all = queue.takers();
    int workers = (int) all.all().stream().filter(it -> !it.capacity.isNode()).count();
    return new QueueView(workers, all.cores(false), null, null, false);
  }

  /**
   * Returns when the term is over. After a failure, a new desk takes over as a new leader's would.
   */
  void serve(BooleanSupplier leads) throws Unavailable, InterruptedException {
    Runnable onChange =
        () -> {
          reader.noteChange();
          woken.release();
        };
    try (Catalog.Watch _ = catalog.watch(CheckTable.JOBS.key(), onChange)) {
      while (leads.getAsBoolean()) {
        woken.drainPermits();
        long start = clock.nanoTime();
        round();
        clock.sleep(rest(clock.since(start)));
        if (!reader.isDue() && queue.unsure().isEmpty()) {
          clock.await(TICK, woken::tryAcquire);
        }
      }
    } finally {
      closed = true;
      refuseInbox();
      parked.values().forEach(pending -> pending.reply.accept(null));
    }
  }

  /** The catalog's commands share the leader's core, and keep at least half of it. */
  private Duration rest(Duration worked) {
    long millis = Math.max(worked.toMillis(), queue.takers().all().size() / TAKERS_A_MILLISECOND);
    return Duration.ofMillis(Math.clamp(millis, BETWEEN_ROUNDS.toMillis(), TICK.toMillis()));
  }

  private void refuseInbox() {
    for (Pending pending; (pending = inbox.poll()) != null; ) {
      pending.reply.accept(null);
    }
  }

  private void round() throws Unavailable {
    hearAll();
    boolean ticks = clock.hasElapsed(TICK, tickedAtNanos);
    if (ticks) {
      queue.advance(Collections.min(List.of(clock.since(tickedAtNanos), LONGEST_TICK)));
      tickedAtNanos = clock.nanoTime();
    }
    reader.reviewIfDue();
    reader.lookUp(queue.unsure());
    if (reader.isDue()) {
      reader.readOn();
    }
    queue.assign();
    tellNews();
    if (ticks) {
      parked.values().stream()
          .filter(
              it ->
                  clock.hasElapsed(Duration.ofMillis(it.call.waitMillis()).minus(TICK), it.atNanos))
          .toList()
          .forEach(it -> answerNothing(parked.remove(it.call.worker())));
    }
    for (Runnable viewer; (viewer = viewers.poll()) != null; ) {
      viewer.run();
    }
  }

  private void hearAll() throws Unavailable {
    List<Pending> calls = List.copyOf(inbox);
    reader.lookUp(
        calls.stream()
            .flatMap(it -> it.call.held().stream())
            .filter(
                held ->
                    queue
                        .find(held.check())
                        .filter(it -> it.claim().since() >= held.since())
                        .isEmpty())
            .map(HeldJob::check)
            .toList());
    for (Pending pending : calls) {
      inbox.remove();
      Pending outdated =
          queue.hear(pending.call) ? parked.put(pending.call.worker(), pending) : pending;
      if (outdated != null) {
        answerNothing(outdated);
      }
    }
  }

  /** A machine that is between two calls hears it in the next. */
  private void tellNews() throws Unavailable {
    List<Taker> told = queue.takeNews().stream().filter(it -> parked.containsKey(it.name)).toList();
    reader.forgetStale();
    reader.lookUp(told.stream().flatMap(this::toReadAgain).toList());
    for (Taker taker : told) {
      Pending pending = parked.remove(taker.name);
      var begin = new ArrayList<Grant.Leased>();
      for (Lease lease : taker.unsent) {
        lease.sentFor = pending.call.number();
        reader
            .record(lease.ticket.check())
            .ifPresent(job -> begin.add(new Grant.Leased(job, lease.inDoubt)));
      }
      taker.unsent.clear();
      Grant.Help help =
          taker.offer instanceof SearchNeeds.Wanted offer
              ? reader
                  .record(offer.job())
                  .map(job -> new Grant.Help(job, offer.search(), offer.host()))
                  .orElse(null)
              : null;
      taker.offer = null;
      pending.reply.accept(
          new Grant(
              begin,
              List.copyOf(taker.ended),
              List.copyOf(taker.wantedBack),
              help,
              queue.period().toMillis()));
    }
  }

  /** A search's job may have validated its run since it was read. */
  private Stream<CheckId> toReadAgain(Taker taker) {
    return Stream.concat(
        taker.unsent.stream()
            .map(lease -> lease.ticket.check())
            .filter(id -> reader.record(id).isEmpty()),
        Stream.ofNullable(taker.offer).map(SearchNeeds.Wanted::job));
  }

  private void answerNothing(Pending pending) {
    pending.reply.accept(
        new Grant(List.of(), List.of(), List.of(), null, queue.period().toMillis()));
  }
}
