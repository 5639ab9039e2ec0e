package io.cutcheck.cluster.keeper.rpc;

import com.fasterxml.jackson.databind.JsonNode;
import io.cutcheck.cluster.common.BackgroundTasks;
import io.cutcheck.cluster.common.Clock;
import io.cutcheck.cluster.keeper.rpc.RequestQueue.Pending;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.ToLongFunction;

/**
 * Passes on requests in bulk: those that arrive while its senders are busy go together. None joins
 * a call that began before it, so requests for a barrier can share one.
 */
public final class RequestBatcher<Q, A> {
  private static final long MOST_BYTES = 1 << 20;
  private static final Duration IDLE = Duration.ofHours(1);

  /** After a call that several have shared, the next one's callers gather for so long. */
  private static final Duration GATHERING = Duration.ofMillis(20);

  /** Returns an answer for each request. */
  public interface Sender<Q, A> {
    List<A> send(List<Q> requests) throws IOException, InterruptedException;
  }

  /** A call with no question. */
  public interface Shared<A> {
    A call() throws IOException, InterruptedException;
  }

  private final RequestQueue<Q, A> queue;
  private final ToLongFunction<Q> bytes;
  private final Sender<Q, A> sender;
  private final Clock clock;
  private final boolean gathers;

  private RequestBatcher(
      BackgroundTasks tasks,
      int senders,
      ToLongFunction<Q> bytes,
      Sender<Q, A> sender,
      boolean gathers) {
    queue = new RequestQueue<>(tasks.clock());
    this.bytes = bytes;
    this.sender = sender;
    this.gathers = gathers;
    clock = tasks.clock();
    for (int i = 0; i < senders; i++) {
      tasks.repeat("passing on requests to the catalog", Duration.ZERO, this::sendAll);
    }
  }

  /** With two senders, the next batch is already there when the leader has finished a block. */
  public static RequestQueue<LogCall.Proposal, LogCall.Result> ofCommands(
      BackgroundTasks tasks, Sender<LogCall.Proposal, LogCall.Result> sender) {
    return new RequestBatcher<>(
            tasks, 2, proposal -> bytes(proposal.command().body()), sender, false)
        .queue;
  }

  public static <A> Shared<A> shared(BackgroundTasks tasks, Duration limit, Shared<A> call) {
    Sender<Boolean, A> once = callers -> Collections.nCopies(callers.size(), call.call());
    RequestQueue<Boolean, A> callers = new RequestBatcher<>(tasks, 1, _ -> 0, once, true).queue;
    return () -> callers.call(true, limit);
  }

  /** About as much as its text. */
  private static long bytes(JsonNode value) {
    long sum = 16 + (value.isValueNode() && !value.isNumber() ? value.asText().length() : 0);
    for (JsonNode part : value) {
      sum += bytes(part);
    }
    return sum;
  }

  private void sendAll() throws InterruptedException {
    for (Pending<Q, A> next; (next = queue.take(IDLE)) != null; ) {
      var batch = new ArrayList<Pending<Q, A>>();
      for (long size = 0; next != null; next = size < MOST_BYTES ? queue.poll() : null) {
        batch.add(next);
        size += bytes.applyAsLong(next.request());
      }
      send(batch);
      if (gathers && batch.size() > 1) {
        clock.sleep(GATHERING);
      }
    }
  }

  private void send(List<Pending<Q, A>> batch) throws InterruptedException {
    try {
      List<A> answers = sender.send(batch.stream().map(Pending::request).toList());
      for (int i = 0; i < batch.size(); i++) {
        batch.get(i).answer().complete(answers.get(i));
      }
    } catch (IOException e) {
      batch.forEach(pending -> pending.answer().completeExceptionally(e));
    }
  }
}
