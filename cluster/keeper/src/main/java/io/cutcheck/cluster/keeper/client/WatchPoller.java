package io.cutcheck.cluster.keeper.client;

import io.cutcheck.cluster.archive.LogPosition;
import io.cutcheck.cluster.catalog.Catalog;
import io.cutcheck.cluster.catalog.Key;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.cluster.keeper.ConditionWaiter;
import io.cutcheck.cluster.keeper.LogContext;
import io.cutcheck.cluster.keeper.NotServing;
import io.cutcheck.cluster.keeper.rpc.HeardPosition;
import io.cutcheck.cluster.keeper.rpc.LogCall;
import io.cutcheck.cluster.keeper.rpc.Upstream;
import io.cutcheck.cluster.keeper.rpc.WatchedPrefix;
import java.io.IOException;
import java.time.Duration;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;

/**
 * Holds one long poll at a keeper for all of a node's watches. It is also the heartbeat by which
 * the node finds that keeper silent, and learns whether the catalog serves.
 */
public final class WatchPoller {
  private static final Duration SHORTEST_POLL = Duration.ofSeconds(1);
  private static final Duration POLL_A_MEMBER = Duration.ofMillis(4);
  private static final Duration A_CLIENTS_WAIT = Duration.ofMinutes(1);
  private static final Duration GRACE = Duration.ofSeconds(2);
  private static final Duration BETWEEN_POLLS = Duration.ofMillis(5);
  private static final Duration AFTER_FAILURE = Duration.ofMillis(100);

  /** An election is no reason to turn calls away: they wait for its end. */
  private static final Duration READY_DESPITE_FAILURES = Duration.ofSeconds(5);

  private static final class Watcher {
    private final Key prefix;
    private final Runnable listener;
    private final long madeAtNanos;
    private long since;

    Watcher(Key prefix, Runnable listener, long since, long madeAtNanos) {
      this.madeAtNanos = madeAtNanos;
      this.prefix = prefix;
      this.listener = listener;
      this.since = since;
    }
  }

  private final LogContext context;
  private final KeeperSelector keepers;
  private final HeardPosition heard;
  private final ConditionWaiter news;
  private final Set<Watcher> watchers = new LinkedHashSet<>();
  private final AtomicLong polls = new AtomicLong();
  private volatile boolean hasNewWatchers;
  private volatile LogCall.Leadership leadership;
  private volatile NotServing trouble = NotServing.forNow("this node has not yet reached a keeper");
  private volatile long troubleSince;
  private Upstream answering;

  public WatchPoller(LogContext context, KeeperSelector keepers, HeardPosition heard) {
    this.context = context;
    this.keepers = keepers;
    this.heard = heard;
    news = new ConditionWaiter(context.clock());
    troubleSince = context.clock().nanoTime();
  }

  public void start() {
    context.tasks().repeat("watching the catalog", BETWEEN_POLLS, this::poll);
  }

  Catalog.Watch watch(Key prefix, Runnable listener) {
    var watcher = new Watcher(prefix, listener, heard.position(), context.clock().nanoTime());
    synchronized (watchers) {
      watchers.add(watcher);
      hasNewWatchers = true;
    }
    news.fire();
    return () -> {
      synchronized (watchers) {
        watchers.remove(watcher);
      }
    };
  }

  public Optional<String> whyNotReady() {
    return Optional.ofNullable(trouble)
        .filter(
            why ->
                why.isLasting()
                    || leadership == null
                    || context.clock().hasElapsed(READY_DESPITE_FAILURES, troubleSince))
        .map(this::explain);
  }

  /** Nodes that are only starting are no reason for a rebuild, which scripts may act on. */
  private String explain(NotServing why) {
    if (why.kind() == NotServing.Kind.NOT_FOUNDED && heard.caller().heard() != null) {
      return "this node has served a cluster of which the keepers know nothing";
    }
    boolean stuck =
        why.kind() == NotServing.Kind.WITHOUT_ARCHIVE
            && context.clock().hasElapsed(context.sessionTimeout().multipliedBy(3), troubleSince);
    return why.getMessage()
        + (stuck ? ". If that is gone for good, run `cutcheck cluster rebuild`" : "");
  }

  /** Waits a moment for the answer to a poll that begins after this call. */
  public void refresh() throws InterruptedException {
    long before = polls.get();
    news.await(READY_DESPITE_FAILURES, () -> polls.get() >= before + 2);
  }

  /** Tests the condition after each poll, for a while. */
  public void await(BooleanSupplier condition) throws InterruptedException {
    news.await(READY_DESPITE_FAILURES, condition);
  }

  /** Null if the last poll succeeded. */
  public NotServing.Kind trouble() {
    return trouble instanceof NotServing why ? why.kind() : null;
  }

  /** Null until a keeper has answered. */
  public LogCall.Leadership leadership() {
    return leadership;
  }

  private void poll() throws InterruptedException {
    try {
      Upstream keeper = keepers.current();
      try {
        poll(keeper);
      } catch (IOException e) {
        if (!(e instanceof NotServing)) {
          keepers.abandon(keeper);
        }
        throw e;
      }
    } catch (IOException e) {
      if (trouble == null) {
        troubleSince = context.clock().nanoTime();
      }
      trouble = NotServing.of(e);
      leadership = trouble.isLasting() ? null : leadership;
      context.clock().sleep(AFTER_FAILURE.plusMillis(context.peers().all().size()));
    }
    polls.incrementAndGet();
    news.fire();
  }

  /** A new watch ends the poll by means of an empty one. Hanging up would cost the connection. */
  private void poll(Upstream keeper) throws IOException, InterruptedException {
    List<Watcher> asked;
    synchronized (watchers) {
      hasNewWatchers = false;
      asked = List.copyOf(watchers);
    }
    boolean waits = trouble == null && keeper == answering;
    Duration usual = POLL_A_MEMBER.multipliedBy(context.peers().all().size());
    Duration longest =
        context.peers().isLarge() && !mayBeAwaited(asked) ? usual.multipliedBy(2) : usual;
    Duration wait = waits ? Collections.max(List.of(SHORTEST_POLL, longest)) : Duration.ZERO;
    var poll =
        new LogCall.Poll(
            heard.caller(),
            context.self(),
            asked.stream()
                .map(watcher -> new WatchedPrefix(watcher.prefix, watcher.since))
                .toList(),
            wait.toMillis());
    var answer = new CompletableFuture<LogCall.News>();
    context.tasks().once("a poll", () -> send(keeper, poll, answer));
    // A crowd that left a busy keeper would bring its handshakes to the next.
    Duration limit = wait.plus(GRACE).plus(context.peers().isLarge() ? usual : Duration.ZERO);
    long start = context.clock().nanoTime();
    news.await(limit, () -> answer.isDone() || hasNewWatchers && waits);
    if (!answer.isDone() && hasNewWatchers && waits) {
      var end = new LogCall.Poll(poll.caller(), poll.node(), List.of(), 0);
      context.tasks().once("ending a poll", () -> keeper.call(LogCall.WATCH, end));
    }
    if (!news.await(limit.minus(context.clock().since(start)), answer::isDone)) {
      throw new Unavailable("the keeper " + keeper.node() + " does not answer");
    }
    if (answer.isCompletedExceptionally()) {
      throw (IOException) answer.exceptionNow();
    }
    answering = keeper;
    tell(asked, answer.resultNow());
  }

  /** A client's wait has a watch of its own. Without one, a silent keeper can be found later. */
  private boolean mayBeAwaited(List<Watcher> asked) {
    return asked.stream()
        .anyMatch(it -> !context.clock().hasElapsed(A_CLIENTS_WAIT, it.madeAtNanos));
  }

  private void send(Upstream keeper, LogCall.Poll poll, CompletableFuture<LogCall.News> answer)
      throws InterruptedException {
    try {
      answer.complete(keepers.call(keeper, LogCall.WATCH, poll));
    } catch (IOException e) {
      answer.completeExceptionally(e);
    }
    news.fire();
  }

  private void tell(List<Watcher> asked, LogCall.News answer) {
    LogPosition at = answer.changes().at();
    heard.hear(at);
    leadership = answer.leadership();
    keepers.noteLeader(leadership);
    trouble = null;
    asked.forEach(watcher -> watcher.since = at == null ? 0 : at.position());
    for (int index : answer.changes().changed()) {
      asked.get(index).listener.run();
    }
  }
}
