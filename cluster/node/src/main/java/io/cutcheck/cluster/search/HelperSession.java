package io.cutcheck.cluster.search;

import io.cutcheck.check.CheckOptions;
import io.cutcheck.check.Checker;
import io.cutcheck.cluster.common.BackgroundTasks;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.cluster.jobs.Gate;
import io.cutcheck.cluster.jobs.Priority;
import io.cutcheck.cluster.jobs.Worker;
import io.cutcheck.detect.search.WorkerSession;
import io.cutcheck.detect.search.Workers.Task;
import io.cutcheck.trace.Trace;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * This node's help with another's search. It asks the question itself, up to the point where the
 * search would hire its crew, and then runs the owner's units on threads of the lowest priority. It
 * ends when the owner falls silent, and as soon as any other work has to wait for room on this
 * node.
 */
final class HelperSession {
  private static final Logger LOG = LoggerFactory.getLogger(HelperSession.class);
  private static final int MOST_QUEUED = 128;
  private static final long LOOK_AGAIN_MILLIS = 50;
  private static final Duration OWNER_SILENCE = Duration.ofSeconds(5);

  private final SearchInvitation invitation;
  private final String key;
  private final Gate gate;
  private final BackgroundTasks chores;
  private final UnitFailpoints traps;
  private final BlockingQueue<FutureTask<byte[]>> queue = new ArrayBlockingQueue<>(MOST_QUEUED);
  private volatile Task task;
  private volatile long heardAtNanos = System.nanoTime();
  private volatile boolean over;

  HelperSession(SearchInvitation invitation, Gate gate, BackgroundTasks chores, UnitFailpoints traps) {
    this.invitation = invitation;
    this.key = invitation.key();
    this.gate = gate;
    this.chores = chores;
    this.traps = traps;
  }

  String key() {
    return key;
  }

  SearchInvitation.Answer answer() {
    heardAtNanos = System.nanoTime();
    return new SearchInvitation.Answer(!over, task == null || over ? 0 : gate.cores());
  }

  void end() {
    over = true;
  }

  /** Returns when the shift is over: false if this node can't rebuild the owner's search. */
  boolean work(Trace trace) {
    try {
      new Checker(trace)
          .check(invitation.question(), CheckOptions.DEFAULT.withWorkers(this::serve));
      return false;
    } catch (CancellationException served) {
      return task != null;
    }
  }

  byte[] run(byte[] unit) throws IOException, InterruptedException {
    heardAtNanos = System.nanoTime();
    var outcome =
        new FutureTask<>(
            () -> {
              traps.pass(unit);
              return task.run(unit);
            });
    boolean queued = task != null && queue.offer(outcome);
    while (queued && !over) {
      try {
        return outcome.get(LOOK_AGAIN_MILLIS, TimeUnit.MILLISECONDS);
      } catch (TimeoutException slow) {
        heardAtNanos = System.nanoTime();
      } catch (ExecutionException e) {
        throw new Unavailable("a unit failed here: " + e.getCause(), e.getCause());
      }
    }
    throw new Unavailable("this node is not helping with that search now");
  }

  /** Never gives the search a crew: the search itself is the owner's. */
  private WorkerSession serve(Task rebuilt) {
    if (rebuilt.fingerprint() == invitation.fingerprint()) {
      task = rebuilt;
      for (int core = 1; core < gate.cores(); core++) {
        chores.once("a helper's thread", () -> new Worker().call(Priority.LONG, this::runUnits));
      }
      runUnits();
    }
    throw new CancellationException();
  }

  private Void runUnits() {
    try {
      while (!over && gate.load().waiting() == 0) {
        if (System.nanoTime() - heardAtNanos > OWNER_SILENCE.toNanos()) {
          LOG.info("the owner of a search of {} has fallen silent", invitation.run());
          break;
        }
        FutureTask<byte[]> unit = queue.poll(LOOK_AGAIN_MILLIS, TimeUnit.MILLISECONDS);
        if (unit != null) {
          unit.run();
        }
      }
    } catch (InterruptedException stopping) {
      Thread.currentThread().interrupt();
    }
    end();
    return null;
  }
}
