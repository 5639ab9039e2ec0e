package io.cutcheck.cluster.store.repair;

import io.cutcheck.cluster.common.ProtocolLog;
import io.cutcheck.cluster.peer.Member;
import io.cutcheck.cluster.peer.Peers;
import io.cutcheck.cluster.peer.Transport;
import io.cutcheck.cluster.store.replication.HoldDispatcher;
import io.cutcheck.cluster.store.replication.HoldRequest;
import io.cutcheck.cluster.store.replication.HoldRequest.Held;
import io.cutcheck.cluster.store.replication.ReplicaPlacement;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Asks a file's live replicas whether they have it, and collects their answers.
 *
 * <p>Silence may be the fault of this node's own links, so a second node asks again before a silent
 * replica is replaced. One that answers that it can't hold the file, as with a full disk, needs no
 * second opinion.
 */
final class ReplicaProbe {
  private static final Logger LOG = LoggerFactory.getLogger(ReplicaProbe.class);
  private static final int MOST_WITNESSES = 3;

  private final Peers peers;
  private final HoldDispatcher holders;
  private final HoldRequest look;
  private final List<Member> sound = new ArrayList<>();
  private final List<Member> lacking = new ArrayList<>();
  private final List<String> denying = new ArrayList<>();
  private final List<Member> silent = new ArrayList<>();
  private final Set<Member> silentToTwo;

  private ReplicaProbe(HoldDispatcher holders, HoldRequest look, Set<Member> silentToTwo) {
    this.silentToTwo = silentToTwo;
    this.peers = holders.peers();
    this.holders = holders;
    this.look = look;
  }

  /**
   * @param silentToTwo those found so by an earlier inquiry of the same repair; this adds to them
   */
  static ReplicaProbe of(
      HoldDispatcher holders, HoldRequest look, List<String> replicas, Set<Member> silentToTwo)
      throws InterruptedException {
    var probe = new ReplicaProbe(holders, look, silentToTwo);
    for (Member replica : probe.peers.live(replicas)) {
      probe.ask(replica);
    }
    probe.silent.stream().filter(h -> !silentToTwo.contains(h)).toList().forEach(probe::askAgain);
    return probe;
  }

  /** The replicas that have the file. */
  List<Member> sound() {
    return sound;
  }

  /** Those that have answered, and have no copy that they can read. */
  List<Member> lacking() {
    return List.copyOf(lacking);
  }

  /** Those of them that are sure of it. */
  List<String> denying() {
    return denying;
  }

  /** Has a lacking replica fetch the file. */
  void fill(Member replica, HoldRequest request) throws InterruptedException {
    lacking.remove(replica);
    ask(replica, request);
  }

  /** The members that gave no answer and keep their place, since no second node found them so. */
  List<String> spared() {
    return silent.stream()
        .filter(replica -> isMember(replica) && !silentToTwo.contains(replica))
        .map(Member::id)
        .toList();
  }

  private void ask(Member replica) throws InterruptedException {
    if (silentToTwo.contains(replica)) {
      silent.add(replica);
    } else {
      ask(replica, look);
    }
  }

  private void ask(Member replica, HoldRequest request) throws InterruptedException {
    try {
      heard(replica, holders.ask(replica, request));
    } catch (IOException e) {
      LOG.info("{} can't hold {}: {}", replica.id(), request.file(), e.getMessage());
      if (!peers.isSelf(replica.id()) && !(e.getCause() instanceof Transport.ErrorReply)) {
        silent.add(replica);
      }
    }
  }

  private void askAgain(Member replica) {
    List<Member> others = ReplicaPlacement.candidates(peers, look.file().run(), sound);
    List<Member> witnesses =
        Stream.concat(sound.stream(), others.stream())
            .filter(node -> !peers.isSelf(node.id()) && !silent.contains(node))
            .limit(MOST_WITNESSES)
            .toList();
    for (int i = 0; i < witnesses.size() && isMember(replica); i++) {
      try {
        Held held = holders.askThrough(witnesses.get(i), replica, look).held();
        if (held == null) {
          silentToTwo.add(replica);
        } else if (held.copy() == HoldRequest.Copy.HERE) {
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
    denying.remove(replica.id());
    (held.copy() == HoldRequest.Copy.HERE ? sound : lacking).add(replica);
    if (held.copy() == HoldRequest.Copy.ABSENT) {
      denying.add(replica.id());
    }
  }

  private boolean isMember(Member replica) {
    return peers.find(replica.id()).isPresent();
  }
}
