package io.cutcheck.cluster.keeper;

import io.cutcheck.cluster.archive.BucketArchive;
import io.cutcheck.cluster.archive.LogBlock;
import java.io.IOException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.LinkedBlockingQueue;

/**
 * A leader's attempt to confirm a block. A silent bucket takes long to fail it, so the other
 * keepers try too once it is overdue.
 */
final class HedgedConfirmation {
  static final Duration ASK_OTHERS_EVERY = Duration.ofSeconds(3);

  private HedgedConfirmation() {}

  /** False if another keeper was done first, in spite of this one's head start. */
  static boolean attempt(LogContext context, LogBlock block, int copies)
      throws IOException, InterruptedException {
    if (!(context.archive() instanceof BucketArchive)) {
      context.archive().confirm(block, copies); // Calls to holders notice silence themselves.
      return true;
    }
    var done = new LinkedBlockingQueue<String>();
    var others = new LinkedHashMap<String, Future<?>>();
    Future<?> own =
        context
            .tasks()
            .submit(
                () -> {
                  try {
                    context.archive().confirm(block, copies);
                    return null;
                  } finally {
                    done.add(context.self());
                  }
                });
    try {
      var question = LogCall.Blocks.of(List.of(block));
      while (!own.isDone()) {
        String first = context.clock().await(ASK_OTHERS_EVERY, done::poll);
        if (context.self().equals(first)) {
          break;
        }
        if (first != null) {
          return false;
        }
        for (String node : context.otherKeepers()) {
          if (!others.containsKey(node) || others.get(node).isDone()) {
            others.put(
                node,
                context
                    .tasks()
                    .submit(
                        () ->
                            context.calls().call(node, LogCall.CONFIRM, question)
                                && done.add(node)));
          }
        }
      }
      own.get();
      return true;
    } catch (ExecutionException e) {
      switch (e.getCause()) {
        case IOException failure -> throw failure;
        case InterruptedException stopping -> throw stopping;
        case Error error -> throw error;
        default -> throw new IllegalStateException(e);
      }
    } finally {
      own.cancel(true);
      others.values().forEach(call -> call.cancel(true));
    }
  }
}
