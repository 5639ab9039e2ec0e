package io.cutcheck.previous.store;

import io.cutcheck.cluster.peer.Member;
import io.cutcheck.cluster.peer.Peers;
import io.cutcheck.cluster.peer.Transport;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;

/** What a node says of acknowledged runs that it holds and the catalog lacks. */
enum Unrecorded {
  NONE,
  SOME,
  UNKNOWN;

  static final String PATH = "/peer/unrecorded";
  static final Duration LONGEST_SCAN = Duration.ofSeconds(50);
  private static final int NODES_AT_ONCE = 32;

  static Map<Member, Unrecorded> ask(Peers peers, List<Member> nodes, Duration patience) {
    return nodes.stream()
        .gather(
            Gatherers.mapConcurrent(
                NODES_AT_ONCE, node -> Map.entry(node, ask(peers, node, patience))))
        .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue));
  }

  static Unrecorded ask(Peers peers, Member node, Duration patience) {
    try {
      return peers.post(node, PATH, "", Boolean.class, patience) ? SOME : NONE;
    } catch (IOException e) {
      // A node that lacks the call uses a bucket, or is of an older version.
      return Transport.ErrorReply.isUnknownCall(e) ? NONE : UNKNOWN;
    }
  }
}
