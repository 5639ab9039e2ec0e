package io.cutcheck.cluster.keeper.head;

import io.cutcheck.cluster.archive.LogBlock;
import io.cutcheck.cluster.common.FormatLevel;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.cluster.peer.Member;
import io.cutcheck.cluster.peer.Peers;
import java.util.Optional;

/**
 * A catalog stays the older version's for as long as any node of 3.0 or 3.1 is a member. Once its
 * newest block has this version's level, such a node can only be refused, and holds up nobody.
 */
public record OlderMembers(Peers peers) {
  /** What the operator must do about them, if there are any. */
  public Optional<String> advice() {
    return Optional.of(peers.older().stream().map(Member::id).distinct().toList())
        .filter(nodes -> !nodes.isEmpty())
        .map(Unavailable::besideOlderNodes);
  }

  /** Why no keeper of this version may lead from that head. */
  public Optional<String> whyNotLead(HeadValue head) {
    return head.block() instanceof LogBlock block && block.level() >= FormatLevel.OLDEST_SERVED
        ? Optional.empty()
        : advice();
  }
}
