package io.cutcheck.cluster.keeper.client;

import io.cutcheck.cluster.archive.LogPosition;
import io.cutcheck.cluster.catalog.Answer;
import io.cutcheck.cluster.catalog.Catalog;
import io.cutcheck.cluster.catalog.Command;
import io.cutcheck.cluster.catalog.Envelope;
import io.cutcheck.cluster.catalog.Key;
import io.cutcheck.cluster.catalog.Query;
import io.cutcheck.cluster.common.Clock;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.cluster.keeper.LogContext;
import io.cutcheck.cluster.keeper.NotServing;
import io.cutcheck.cluster.keeper.rpc.HeardPosition;
import io.cutcheck.cluster.keeper.rpc.LogCall;
import io.cutcheck.cluster.keeper.rpc.RequestBatcher;
import io.cutcheck.cluster.keeper.rpc.RequestQueue;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;

/** The catalog as a node calls it. A call is repeated, at any keeper, until an election is over. */
public final class CatalogClient implements Catalog {
  private static final Duration PATIENCE = Duration.ofSeconds(8);
  private static final Duration AFTER_FAILURE = Duration.ofMillis(50);

  private static final Duration AT_WORK_AFTER = Duration.ofSeconds(2);
  private static final int MOST_ROUNDS = 4;

  private final LogContext context;
  private final KeeperSelector keepers;
  private final HeardPosition heard;
  private final WatchPoller poller;
  private final ArchiveCheck archive;
  private final RequestQueue<LogCall.Proposal, LogCall.Result> commands;
  private final RequestBatcher.Shared<Long> barrier;

  private interface Attempt<T> {
    T within(Duration limit) throws IOException, InterruptedException;
  }

  public CatalogClient(
      LogContext context,
      KeeperSelector keepers,
      HeardPosition heard,
      WatchPoller poller,
      ArchiveCheck archive) {
    this.context = context;
    this.keepers = keepers;
    this.heard = heard;
    this.poller = poller;
    this.archive = archive;
    commands = RequestBatcher.ofCommands(context.tasks(), this::send);
    barrier = RequestBatcher.shared(context.tasks(), PATIENCE, this::passBarrier);
  }

  @Override
  public <R> R execute(Command<R> command) throws Unavailable {
    Envelope envelope = Envelope.of(command);
    var inDoubt = new AtomicBoolean();
    Answer answer =
        persist(
            limit -> {
              var proposal = new LogCall.Proposal(envelope, archive.checkedCluster());
              try {
                LogCall.Result result = commands.call(proposal, limit);
                if (result.answer() != null) {
                  return result.answer();
                }
              } catch (IOException e) {
                inDoubt.set(true);
                throw e;
              }
              throw NotServing.forNow("this node has only just heard of its cluster");
            });
    if (answer.refused() != null && inDoubt.get()) {
      throw new Unavailable(answer.why()); // An earlier attempt may have been carried out.
    }
    return answer.to(command);
  }

  private List<LogCall.Result> send(List<LogCall.Proposal> proposals)
      throws IOException, InterruptedException {
    List<LogCall.Result> results =
        keepers.call(LogCall.EXECUTE, new LogCall.Commands(heard.caller(), proposals)).all();
    results.forEach(result -> heard.hear(result.at()));
    return results;
  }

  @Override
  public <R> R read(Query<R> query) throws Unavailable {
    Envelope envelope = Envelope.of(query);
    return persist(_ -> read(envelope, true)).answer().to(query);
  }

  @Override
  public <R> R readRecent(Query<R> query) throws Unavailable {
    Envelope envelope = Envelope.of(query);
    return persist(_ -> read(envelope, false)).answer().to(query);
  }

  private LogCall.Result read(Envelope query, boolean afterBarrier)
      throws IOException, InterruptedException {
    LogCall.Result result =
        keepers.call(LogCall.READ, new LogCall.Read(heard.caller(), query, afterBarrier));
    heard.hear(result.at());
    return result;
  }

  @Override
  public long barrier() throws Unavailable {
    return persist(_ -> barrier.call());
  }

  private long passBarrier() throws IOException, InterruptedException {
    return read(null, true).at() instanceof LogPosition at ? at.position() : 0;
  }

  @Override
  public long position() {
    return heard.position();
  }

  @Override
  public Watch watch(Key prefix, Runnable listener) {
    return poller.watch(prefix, listener);
  }

  /**
   * For the rare calls that may take long. Time in which a keeper was at work costs no patience.
   */
  public <Q, A> A call(LogCall<Q, A> call, Q question) throws Unavailable {
    Clock clock = context.clock();
    for (int round = 1; ; round++) {
      var wasAtWork = new AtomicBoolean();
      try {
        return persist(
            _ -> {
              long start = clock.nanoTime();
              try {
                return keepers.call(call, question);
              } finally {
                wasAtWork.compareAndSet(false, clock.hasElapsed(AT_WORK_AFTER, start));
              }
            });
      } catch (Unavailable e) {
        boolean broken = !(e.getCause() instanceof NotServing why && why.isLasting());
        if (!broken
            || !wasAtWork.get()
            || round == MOST_ROUNDS
            || Thread.currentThread().isInterrupted()) {
          throw e;
        }
      }
    }
  }

  private <T> T persist(Attempt<T> attempt) throws Unavailable {
    Clock clock = context.clock();
    long start = clock.nanoTime();
    IOException failure = null;
    try {
      do {
        try {
          return attempt.within(PATIENCE.minus(clock.since(start)));
        } catch (IOException e) {
          failure = failure != null && e instanceof RequestQueue.TimedOut ? failure : e;
        }
        if (failure instanceof NotServing why && why.isLasting()) {
          break;
        }
        clock.sleep(AFTER_FAILURE);
      } while (!clock.hasElapsed(PATIENCE, start));
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new Unavailable("the call to the catalog was cancelled", e);
    }
    throw new Unavailable(failure.getMessage(), failure);
  }
}
