package io.cutcheck.previous.store;

import io.cutcheck.cluster.common.Blob;
import io.cutcheck.cluster.common.ProtocolLog;
import io.cutcheck.cluster.peer.Member;
import io.cutcheck.cluster.peer.Peers;
import io.cutcheck.cluster.peer.Transport;
import io.cutcheck.previous.store.ReplicaFetcher.Held;
import io.cutcheck.previous.store.ReplicaFetcher.Hold;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Asks a run's live replicas to confirm its files, and collects their answers.
 *
 * <p>Silence may be the fault of this node's own links, so a second node asks again before a silent
 * replica is replaced. One that answers that it can't hold the run, as with a full disk, needs no
 * second opinion.
 */
final class ReplicaProbe {
  private static final Logger LOG = LoggerFactory.getLogger(ReplicaProbe.class);
  private static final int MOST_WITNESSES = 3;

  private final Peers peers;
  private final Replicator replicator;
  private final Hold request;
  private final List<Member> sound = new ArrayList<>();
  private final List<Member> silent = new ArrayList<>();
  private final Set<Member> silentToTwo;
  private final Set<Blob> lost;
  private boolean complete = true;
  private boolean inDoubt;

  private ReplicaProbe(Peers peers, Replicator replicator, Hold request, Set<Member> silentToTwo) {
    this.silentToTwo = silentToTwo;
    this.peers = peers;
    this.replicator = replicator;
    this.request = request;
    lost = new HashSet<>(request.files());
  }

  /**
   * @param silentToTwo those found so by an earlier inquiry of the same repair; this adds to them.
   *     If each attempt waited for them anew, a search's checkpoints could overtake every one
   */
  static ReplicaProbe of(
      Peers peers,
      Replicator replicator,
      Hold request,
      List<String> replicas,
      Set<Member> silentToTwo)
      throws InterruptedException {
    var probe = new ReplicaProbe(peers, replicator, request, silentToTwo);
    for (Member replica : peers.live(replicas)) {
      probe.ask(replica);
    }
    probe.silent.stream().filter(h -> !silentToTwo.contains(h)).toList().forEach(probe::askAgain);
    return probe;
  }

  /** The replicas that have the trace. */
  List<Member> sound() {
    return sound;
  }

  /** The files that none of those has. */
  Set<Blob> lost() {
    return lost;
  }

  /** Whether one of them may have such a file after all, and only can't read it now. */
  boolean inDoubt() {
    return inDoubt;
  }

  /** Whether each of them has every file. */
  boolean complete() {
    return complete;
  }

  /**
   * The members that gave no answer and keep their place all the same: no second node found them
   * silent, or they may have the only copy of a file.
   */
  List<String> spared() {
    return silent.stream()
        .filter(replica -> isMember(replica) && !(silentToTwo.contains(replica) && lost.isEmpty()))
        .map(Member::id)
        .toList();
  }

  private void ask(Member replica) throws InterruptedException {
    if (silentToTwo.contains(replica)) {
      silent.add(replica);
      return;
    }
    try {
      heard(replica, replicator.ask(replica, request));
    } catch (IOException e) {
      LOG.info("{} can't hold {}: {}", replica.id(), request.run(), e.getMessage());
      if (!peers.isSelf(replica.id()) && !(e.getCause() instanceof Transport.ErrorReply)) {
        silent.add(replica);
      }
    }
  }

  private void askAgain(Member replica) {
    List<Member> witnesses =
        Stream.concat(
                sound.stream(), ReplicaPlacement.candidates(peers, request.run(), sound).stream())
            .filter(node -> !peers.isSelf(node.id()) && !silent.contains(node))
            .limit(MOST_WITNESSES)
            .toList();
    for (int i = 0; i < witnesses.size() && isMember(replica); i++) {
      try {
        Held held = replicator.askThrough(witnesses.get(i), replica, request).held();
        if (held == null) {
          silentToTwo.add(replica);
        } else {
          silent.remove(replica);
          heard(replica, held);
        }
        return;
      } catch (IOException e) {
        LOG.debug("no second opinion of {}", replica.id(), e);
      }
    }
  }

  private void heard(Member replica, Held held) {
    ProtocolLog.receiveConfirmation(held.messageId());
    sound.add(replica);
    lost.retainAll(held.missing());
    inDoubt |= held.inDoubt();
    complete &= held.missing().isEmpty();
  }

  private boolean isMember(Member replica) {
    return peers.find(replica.id()).isPresent();
  }
}
