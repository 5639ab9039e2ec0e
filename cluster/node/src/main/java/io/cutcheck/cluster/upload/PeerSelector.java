package io.cutcheck.cluster.upload;

import io.cutcheck.cluster.peer.Member;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Picks the peer to forward an upload to. All uploads of a burst are told the same backlogs, so
 * each peer's is raised by what this node has sent it since it answered.
 */
final class PeerSelector {
  record Bid(Member peer, long backlog, long sentBefore) {}

  private final Map<String, Long> sent = new HashMap<>();

  /** The extra copy costs a twentieth of a run, and is only needed to keep a peer from idling. */
  static boolean isWorthIt(long backlog, long peersBacklog) {
    return peersBacklog < backlog / 2;
  }

  /** The cost of all the uploads for which the peer was ever picked. */
  synchronized long sentTo(Member peer) {
    return sent.getOrDefault(peer.id(), 0L);
  }

  /** Empty if the upload had better stay here, behind this backlog. */
  synchronized Optional<Member> pick(List<Bid> bids, long backlog, long cost) {
    Optional<Member> best =
        bids.stream()
            .min(Comparator.comparingLong(this::present))
            .filter(bid -> isWorthIt(backlog, present(bid)))
            .map(Bid::peer);
    best.ifPresent(peer -> sent.merge(peer.id(), cost, Long::sum));
    return best;
  }

  private long present(Bid bid) {
    return bid.backlog() + sentTo(bid.peer()) - bid.sentBefore();
  }
}
