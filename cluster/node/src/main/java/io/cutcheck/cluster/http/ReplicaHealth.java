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
record ReplicaHealth(int wanted, long underReplicated, int unheard, List<String> examples) {
  static ReplicaHealth of(
      int wanted, long runs, long files, Collection<NodeStatus> heard, int unheard) {
    var named = new TreeSet<String>();
    heard.forEach(node -> named.addAll(node.lackingRuns()));
    List<String> examples = named.stream().limit(NodeStatus.MOST_NAMED).toList();
    int mostOnOne = heard.stream().mapToInt(NodeStatus::lacking).max().orElse(0);
    // The catalog's own copies count as one run more.
    int archive = heard.stream().anyMatch(NodeStatus::archiveLacking) ? 1 : 0;
    if (wanted == 0) {
      // The runs are in a bucket, and only those whose logs are missing there count.
      return new ReplicaHealth(0, archive + Math.max(named.size(), mostOnOne), unheard, examples);
    }
    boolean unsure = unheard > 0 || heard.stream().anyMatch(NodeStatus::counting);
    long unseenCopies = wanted * files - heard.stream().mapToLong(NodeStatus::files).sum();
    long unseen = Math.min(runs, Math.max(Math.ceilDiv(unseenCopies, wanted), unsure ? 1 : 0));
    return new ReplicaHealth(
        wanted, archive + Math.max(Math.max(named.size(), mostOnOne), unseen), unheard, examples);
  }
}
