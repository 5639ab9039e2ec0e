package io.cutcheck.cluster.http;

import java.util.Collection;
import java.util.List;
import java.util.TreeSet;

/**
 * The health of the copies. An operator takes a machine down on reading 0, so that needs the word
 * of every node, and enough copies on their disks: nobody misses a run whose replicas are all gone.
 *
 * @param underReplicated at least so many runs may lack a copy
 * @param unheard the nodes that did not answer
 */
record Replicas(int wanted, long underReplicated, int unheard, List<String> examples) {
  static Replicas of(int wanted, long runs, Collection<NodeStatus> heard, int unheard) {
    var named = new TreeSet<String>();
    heard.forEach(node -> named.addAll(node.lackingRuns()));
    int mostOnOne = heard.stream().mapToInt(NodeStatus::lacking).max().orElse(0);
    long unseenCopies = wanted * runs - heard.stream().mapToLong(NodeStatus::runs).sum();
    long unseen = Math.max(Math.ceilDiv(unseenCopies, wanted), unheard > 0 && runs > 0 ? 1 : 0);
    return new Replicas(
        wanted,
        Math.max(Math.max(named.size(), mostOnOne), unseen),
        unheard,
        named.stream().limit(NodeStatus.MOST_NAMED).toList());
  }
}
