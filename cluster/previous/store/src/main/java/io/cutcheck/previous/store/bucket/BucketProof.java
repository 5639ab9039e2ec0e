package io.cutcheck.previous.store.bucket;

import io.cutcheck.cluster.common.BackgroundTasks;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.cluster.peer.Member;
import io.cutcheck.cluster.peer.PeerEndpoint;
import io.cutcheck.cluster.peer.Peers;
import io.cutcheck.cluster.peer.Transport;
import io.cutcheck.previous.store.ForeignCatalog;
import io.cutcheck.previous.store.RecordCodec;
import java.io.IOException;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/**
 * Shows that a new process reaches the very bucket that the other nodes use, and not a copy of it,
 * which would have the {@link BucketMark} too. It puts a random number there, and a node that is in
 * service reads that back. If none is, it sets a new mark, which shuts out any that use another.
 */
final class BucketProof {
  private static final String PATH = "/peer/bucket-proof";
  private static final int MOST_ASKED = 8;
  private static final int CHALLENGES = 3;
  private static final int KEYS = 1000;
  private static final Duration SILENCE = Duration.ofSeconds(5);
  private static final Duration PATIENCE = Duration.ofSeconds(10);

  /** The number, and under which key it lies. */
  record Challenge(int key, long number) {}

  /** Whether a node has read it, and whether it has proved its own bucket. */
  record Answer(boolean seen, boolean proven, boolean abstains) {}

  /** When other nodes were first found silent, and the count then. */
  private record Silence(long sinceNanos, long count) {}

  private final Peers peers;
  private final BucketLayout layout;
  private final BucketMark mark;
  private final BucketCounter counter;
  private final BackgroundTasks tasks;
  private volatile boolean proven;
  private volatile Silence silence;

  BucketProof(Peers peers, BucketLayout layout, BucketMark mark, BucketCounter counter) {
    this.peers = peers;
    this.layout = layout;
    this.mark = mark;
    this.counter = counter;
    tasks = layout.tasks();
  }

  PeerEndpoint endpoint() {
    return PeerEndpoint.post(PATH, call -> answer(call.json(Challenge.class, 200)));
  }

  boolean isGiven() {
    return proven;
  }

  /** For a node that has found itself at the wrong bucket, or was told that it is not. */
  void set(boolean given) {
    proven = given;
    silence = null;
  }

  /**
   * Whether a node that is in service has confirmed the bucket. False if none is.
   *
   * @throws ForeignCatalog if it uses another, or else if most nodes do
   */
  boolean askOthers() throws IOException {
    for (int attempt = 1; ; attempt++) {
      try {
        return challengeOthers();
      } catch (ForeignCatalog e) {
        // Another challenge may have replaced this one, or the bucket has given a wrong answer.
        if (attempt == CHALLENGES) {
          throw e;
        }
      }
    }
  }

  private boolean challengeOthers() throws IOException {
    List<Member> others =
        peers.all().stream()
            .filter(node -> !peers.isSelf(node.id()))
            .sorted(Comparator.comparing(node -> !node.runsZooKeeper())) // They stay the longest.
            .limit(MOST_ASKED)
            .toList();
    var challenge = new Challenge(tasks.random().nextInt(KEYS), tasks.random().nextLong());
    if (!others.isEmpty()) {
      layout.bucket().put(keyOf(challenge), RecordCodec.encode(challenge));
    }
    int votes = 1;
    boolean silent = false;
    for (Member node : peers.trustedFirst(others)) {
      try {
        Answer answer = peers.post(node, PATH, challenge, Answer.class, SILENCE);
        if (answer.proven() && answer.seen()) {
          return true;
        }
        if (answer.proven()) {
          throw refusal(node.id() + " does");
        }
        votes += answer.abstains() ? 0 : answer.seen() ? 1 : -1;
      } catch (Unavailable e) {
        silent |= !Transport.ErrorReply.isUnknownCall(e);
      }
    }
    if (votes < 0) {
      throw refusal("most nodes do");
    }
    return silent && followsTheCount();
  }

  /** A node that can't be asked still counts on, if it is in service. */
  private boolean followsTheCount() throws IOException {
    long done = counter.done();
    if (silence == null) {
      silence = new Silence(tasks.clock().nanoTime(), done);
    }
    if (silence instanceof Silence first && done > first.count()) {
      if (!counter.hasReached(done)) {
        throw refusal("the nodes in service do");
      }
      return true;
    }
    if (silence instanceof Silence first
        && !tasks.clock().hasElapsed(PATIENCE, first.sinceNanos())) {
      throw new Unavailable("some nodes have not yet said which bucket they use");
    }
    return false;
  }

  private Answer answer(Challenge challenge) throws IOException {
    try {
      if (!mark.isPresent()) {
        return new Answer(false, false, true);
      }
      boolean seen = layout.read(keyOf(challenge), Challenge.class).equals(Optional.of(challenge));
      return new Answer(seen, proven, false);
    } catch (IOException e) {
      if (proven) {
        throw e;
      }
      return new Answer(false, false, true);
    }
  }

  private static String keyOf(Challenge challenge) {
    return BucketLayout.PROOFS + challenge.key();
  }

  private ForeignCatalog refusal(String who) {
    return new ForeignCatalog(
        "this node does not reach the same %s as %s, but perhaps a copy at another service."
                .formatted(layout.bucket().location(), who)
            + " Correct its --store-endpoint. To move to another service, stop all nodes first");
  }
}
