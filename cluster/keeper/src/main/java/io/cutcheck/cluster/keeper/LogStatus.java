package io.cutcheck.cluster.keeper;

import java.util.List;

/**
 * The catalog's log, as one node last heard of it.
 *
 * @param leader empty if the node has heard of none
 * @param underReplicated whether a holder of the archive is away or still fetching
 * @param holders the nodes whose disks have the archive; none with a bucket
 * @param catchingUp whether this node is a holder that is still fetching
 * @param stopped whether the cluster waits for a rebuild
 * @param displaced whether that is because a rebuild has taken its bucket
 */
public record LogStatus(
    String leader,
    long position,
    boolean keeper,
    boolean leading,
    boolean underReplicated,
    List<String> holders,
    boolean catchingUp,
    boolean stopped,
    boolean displaced) {}
