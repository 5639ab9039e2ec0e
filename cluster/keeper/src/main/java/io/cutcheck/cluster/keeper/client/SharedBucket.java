package io.cutcheck.cluster.keeper.client;

import io.cutcheck.cluster.archive.BucketArchive;
import io.cutcheck.cluster.archive.BucketChallenge;
import io.cutcheck.cluster.archive.LogBlock;
import io.cutcheck.cluster.keeper.LogContext;
import io.cutcheck.cluster.keeper.NotServing;
import io.cutcheck.cluster.keeper.rpc.LogCall;
import io.cutcheck.cluster.peer.Member;
import java.io.IOException;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Shows that this node's writes reach the bucket that the others read, which no read can tell from
 * a mirror of it. A node is admitted once an admitted one has found its {@link BucketChallenge}.
 * The first is a leader whose challenge most keepers find.
 */
public final class SharedBucket {
  private static final Duration AFTER_REFUSAL = Duration.ofSeconds(10);

  private record Denial(String why, long atNanos) {}

  private final LogContext context;
  private final AtomicLong misses = new AtomicLong();
  private volatile long admittedTo;
  private volatile Denial denial;

  public SharedBucket(LogContext context) {
    this.context = context;
  }

  /** Empty if the node is admitted to that block's cluster. */
  Optional<String> whyNotJoin(LogBlock newest, String leader)
      throws IOException, InterruptedException {
    Optional<String> why = ask(newest, List.of(leader));
    if (why.isEmpty() && admittedTo != newest.id().cluster()) {
      throw NotServing.forNow("the catalog's leader has not yet looked for this node's writes");
    }
    return why;
  }

  /** The same for a keeper that is about to write blocks. */
  public Optional<String> whyNotLead(LogBlock head) throws IOException, InterruptedException {
    List<String> others =
        context.peers().all().stream()
            .map(Member::id)
            .filter(id -> !id.equals(context.self()))
            .toList();
    Optional<String> why = ask(head, others);
    if (why.isEmpty() && admittedTo != head.id().cluster()) {
      requireMostKeepers(head);
      admit(head);
    }
    return why;
  }

  /** For when no admitted node answers. This keeper counts as one. */
  private void requireMostKeepers(LogBlock head) throws IOException, InterruptedException {
    int majority = context.keepers().majority();
    if (majority == 1 || !(context.archive() instanceof BucketArchive bucket)) {
      return;
    }
    Map<String, Boolean> found = challenge(bucket, head, context.otherKeepers(), LogCall.LOOK);
    int finders = 1 + Collections.frequency(found.values(), true);
    if (finders < majority) {
      throw NotServing.forNow(
          "%d keepers must see what %s writes to %s, and only %d can. Start the others, and give every node the same --store and --store-endpoint"
              .formatted(majority, context.self(), bucket.location(), finders));
    }
  }

  private Map<String, Boolean> challenge(
      BucketArchive bucket,
      LogBlock block,
      List<String> nodes,
      LogCall<LogCall.Blocks, Boolean> call)
      throws IOException, InterruptedException {
    if (nodes.isEmpty()) {
      return Map.of();
    }
    try (BucketChallenge challenge = bucket.challenge(block)) {
      return context.ask(nodes, call, LogCall.Blocks.of(List.of(challenge.question())));
    }
  }

  private Optional<String> ask(LogBlock block, List<String> nodes)
      throws IOException, InterruptedException {
    if (admittedTo == block.id().cluster()
        || !(context.archive() instanceof BucketArchive bucket)) {
      admit(block);
      return Optional.empty();
    }
    if (denial instanceof Denial last
        && !context.clock().hasElapsed(AFTER_REFUSAL, last.atNanos())) {
      return Optional.of(last.why());
    }
    Map<String, Boolean> found = challenge(bucket, block, nodes, LogCall.VOUCH);
    if (found.containsValue(true)) {
      admit(block);
    } else if (!found.isEmpty()) {
      String why =
          "%s can't see what %s writes to %s, so one of them has a copy of the bucket. Give every node the same --store and --store-endpoint"
              .formatted(String.join(", ", found.keySet()), context.self(), bucket.location());
      denial = new Denial(why, context.clock().nanoTime());
      return Optional.of(why);
    }
    return Optional.empty();
  }

  private void admit(LogBlock block) {
    admittedTo = block.id().cluster();
    denial = null;
  }

  /**
   * How many challenges this node has not found. If its bucket was down, the sender may lead now.
   */
  long misses() {
    return misses.get();
  }

  public boolean wasDenied() {
    return denial != null;
  }

  /** Answers another node's challenge, and fails if this one can't tell. */
  public boolean finds(LogBlock question) throws IOException {
    if (admittedTo != question.id().cluster()) {
      throw NotServing.forNow(context.self() + " is not known to have the cluster's bucket");
    }
    return looksFor(question);
  }

  /** The same, whether or not this node's bucket is the cluster's. */
  public boolean looksFor(LogBlock question) throws IOException {
    if (context.archive() instanceof BucketArchive bucket) {
      boolean found = false;
      try {
        found = bucket.has(question.home(), question.id());
        return found;
      } finally {
        if (!found) {
          misses.incrementAndGet();
        }
      }
    }
    return false;
  }
}
