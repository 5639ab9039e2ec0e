package io.cutcheck.cluster.archive;

import io.cutcheck.cluster.common.BackgroundTasks;
import io.cutcheck.cluster.peer.FanOut;
import io.cutcheck.cluster.peer.Member;
import io.cutcheck.cluster.peer.Peers;
import io.cutcheck.cluster.peer.Transport;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Function;
import java.util.function.Predicate;

/** One question, put to several holders at once. */
final class HolderPoll<T> {
  /** Calls to other nodes end sooner. This is for the node's own disk. */
  private static final Duration LONGEST_WAIT = Duration.ofSeconds(6);

  interface Question<T> {
    T ask(Holder holder) throws IOException;
  }

  /** It has a value or a failure. */
  record Answer<T>(Member node, T value, IOException failure) {
    /** Whether the node's archive can't, and it was not merely busy or out of reach. */
    boolean isRefusal(Peers peers) {
      for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
        if (cause instanceof Transport.ErrorReply) {
          return String.valueOf(cause.getMessage()).startsWith(RemoteHolder.REFUSAL);
        }
      }
      return failure != null && peers.isSelf(node.id());
    }
  }

  private final BackgroundTasks tasks;
  private final BlockingQueue<Answer<T>> arriving = new LinkedBlockingQueue<>();
  private final List<Answer<T>> failures = new ArrayList<>();
  private final long startedAtNanos;
  private int open;

  HolderPoll(
      List<Member> nodes,
      Function<Member, Holder> holders,
      BackgroundTasks tasks,
      Question<T> question)
      throws InterruptedException {
    this.tasks = tasks;
    var fanOut = new FanOut(tasks);
    open = nodes.size();
    for (Member node : nodes) {
      Runnable ended = fanOut.awaitTurn();
      tasks.once(
          "asking a holder",
          () -> {
            try {
              arriving.add(new Answer<>(node, question.ask(holders.apply(node)), null));
            } catch (IOException e) {
              arriving.add(new Answer<>(node, null, e));
            } finally {
              ended.run();
            }
          });
    }
    startedAtNanos = tasks.clock().nanoTime();
  }

  /** The next answer of that kind; empty once all have answered or failed. */
  Optional<Answer<T>> next(Predicate<T> wanted) throws InterruptedException {
    while (open > 0) {
      Duration left = LONGEST_WAIT.minus(tasks.clock().since(startedAtNanos));
      Answer<T> answer = tasks.clock().await(left, arriving::poll);
      open = answer == null ? 0 : open - 1;
      if (answer != null && answer.failure() != null) {
        failures.add(answer);
      } else if (answer != null && wanted.test(answer.value())) {
        return Optional.of(answer);
      }
    }
    return Optional.empty();
  }

  /** Waits for all, and leaves out those that fail. */
  Map<Member, T> all() throws InterruptedException {
    var answers = new LinkedHashMap<Member, T>();
    for (var answer = next(_ -> true); answer.isPresent(); answer = next(_ -> true)) {
      answers.put(answer.get().node(), answer.get().value());
    }
    return answers;
  }

  /** Those that have failed so far. */
  List<Answer<T>> failures() {
    return failures;
  }
}
