package io.cutcheck.cluster.keeper.leader;

import io.cutcheck.cluster.archive.LogPosition;
import io.cutcheck.cluster.catalog.Answer;
import io.cutcheck.cluster.catalog.Transaction;
import io.cutcheck.cluster.keeper.NotServing;
import io.cutcheck.cluster.keeper.rpc.LogCall;
import io.cutcheck.cluster.keeper.rpc.RequestQueue;
import io.cutcheck.cluster.keeper.rpc.RequestQueue.Pending;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** The commands of one block. Closing it fails those that have not been answered. */
final class CommandBatch implements AutoCloseable {
  /** Later commands wait for the next block, so that the earlier ones are answered soon. */
  private static final int ENOUGH_BYTES = 1 << 20;

  private static final int ENOUGH_COMMANDS = 2000;

  private final RequestQueue<LogCall.Proposal, LogCall.Result> queue;
  private final List<Pending<LogCall.Proposal, LogCall.Result>> commands = new ArrayList<>();
  private final List<Answer> answers = new ArrayList<>();

  /** Waits so long for the first. */
  CommandBatch(RequestQueue<LogCall.Proposal, LogCall.Result> queue, Duration wait)
      throws InterruptedException {
    this.queue = queue;
    add(wait.isZero() ? queue.poll() : queue.take(wait));
  }

  private void add(Pending<LogCall.Proposal, LogCall.Result> command) {
    if (command != null) {
      commands.add(command);
    }
  }

  boolean isEmpty() {
    return commands.isEmpty();
  }

  /** Also takes those that wait by now. One that is meant for another cluster is not run. */
  void execute(Transaction tx, long cluster, LayoutGuard guard) {
    while (answers.size() < commands.size()) {
      LogCall.Proposal next = commands.getLast().request();
      answers.add(next.cluster() == cluster ? next.command().execute(tx, guard::check) : null);
      if (tx.bytes() < ENOUGH_BYTES && commands.size() < ENOUGH_COMMANDS) {
        add(queue.poll());
      }
    }
  }

  void answer(LogPosition at) {
    for (int i = 0; i < commands.size(); i++) {
      commands.get(i).answer().complete(new LogCall.Result(at, answers.get(i)));
    }
    commands.clear();
  }

  void fail(NotServing why) {
    commands.forEach(command -> command.answer().completeExceptionally(why));
  }

  @Override
  public void close() {
    if (!commands.isEmpty()) {
      fail(NotServing.forNow("the catalog's leader has stepped down"));
    }
  }
}
