package io.cutcheck.previous.upload;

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
  static final long ONE_RUN = 256;

  record Bid(Member peer, long backlog, long sentBefore) {}

  private final Map<String, Long> sent = new HashMap<>();

  /**
   * The extra copy costs a twentieth of a run. So between long queues it is made only to keep a
   * peer from idling. Where a peer has a single run, it is also made to pause that run and not a
   * slower one here, which would be among the longest waits.
   */
  static boolean isWorthIt(long backlog, long peersBacklog) {
    return peersBacklog < backlog / 2 || peersBacklog < ONE_RUN && peersBacklog < backlog / 5 * 4;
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
