package io.cutcheck.cluster.migration;

import io.cutcheck.cluster.peer.Member;
import io.cutcheck.cluster.peer.PeerEndpoint;
import io.cutcheck.cluster.peer.Peers;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/** What the leader has every member do with its own disk: hold it against the tree, and mark it. */
record OldDiskSurvey(OldDisk disk, OldTree.Source trees, Duration retention, Peers peers) {
  private static final String AUDIT = "/peer/upgrade/audit";
  private static final String MARK = "/peer/upgrade/mark";

  /** For a disk with a million manifests. The call ends as soon as the node falls silent. */
  private static final Duration LONGEST_CALL = Duration.ofHours(1);

  /**
   * @param bound whether the disk is the old catalog's. A blank one knows nothing
   * @param refusal null unless it stands in the upgrade's way
   */
  record Finding(String node, boolean bound, String refusal) {}

  List<PeerEndpoint> endpoints() {
    return List.of(
        PeerEndpoint.post(AUDIT, _ -> OldTree.checked(this::audit)),
        PeerEndpoint.post(MARK, _ -> OldTree.checked(this::mark)));
  }

  /** The nodes whose disks are the old catalog's. It refuses if any knows more than the tree. */
  Set<String> audit(List<Member> nodes) {
    List<Finding> findings = ask(nodes, AUDIT, Finding.class);
    for (Finding finding : findings) {
      if (finding.refusal != null) {
        throw new UpgradeRefused(finding.refusal);
      }
    }
    return findings.stream().filter(Finding::bound).map(Finding::node).collect(Collectors.toSet());
  }

  void markAll() {
    ask(peers.all(), MARK, Boolean.class);
  }

  private Finding audit() throws IOException {
    String node = peers.self().id();
    try {
      OldTree tree = trees.current();
      Optional<String> id = new TreeLock(tree).catalogId();
      if (disk.isUpgraded()) {
        throw UpgradeRefused.upgradedBefore("the disk of " + node);
      }
      if (id.isPresent()) {
        disk.requireKnownTo(new OldCatalogCheck(new OldCatalog(tree), id.get(), retention), node);
      } else if (disk.hasOldData()) {
        throw UpgradeRefused.unsound(
            "ZooKeeper has none, though the disk of " + node + " has data");
      }
      return new Finding(node, !disk.catalogIds().isEmpty(), null);
    } catch (UpgradeRefused refused) {
      return new Finding(node, false, refused.getMessage());
    }
  }

  /** The two coordinators keep a copy of the tree. */
  private boolean mark() throws IOException {
    OldTree tree = trees.current();
    disk.listUnnamedRuns(new OldCatalog(tree));
    if (peers.isCoordinator()) {
      disk.keepCopyOf(tree);
    }
    disk.mark();
    return true;
  }

  <T> List<T> ask(List<Member> nodes, String path, Class<T> answer) {
    return OldTree.concurrently(nodes.stream(), node -> ask(node, path, answer)).toList();
  }

  private <T> T ask(Member node, String path, Class<T> answer) {
    try {
      return peers.post(node, path, "", answer, LONGEST_CALL);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
