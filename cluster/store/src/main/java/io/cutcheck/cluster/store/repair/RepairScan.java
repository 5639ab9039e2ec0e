package io.cutcheck.cluster.store.repair;

import io.cutcheck.cluster.catalog.Catalog;
import io.cutcheck.cluster.catalog.file.FileRow;
import io.cutcheck.cluster.catalog.file.ForgetRemovals;
import io.cutcheck.cluster.common.Clock;
import io.cutcheck.cluster.peer.Member;
import io.cutcheck.cluster.peer.Peers;
import io.cutcheck.cluster.peer.Spread;
import io.cutcheck.cluster.store.FileName;
import io.cutcheck.cluster.store.FilePage;
import io.cutcheck.cluster.store.StoreSettings;
import io.cutcheck.cluster.store.cleanup.RemovalPage;
import io.cutcheck.cluster.store.disk.LocalReplicas;
import io.cutcheck.cluster.store.policy.StoragePolicy;
import io.cutcheck.cluster.store.replication.RepairQueue;
import io.cutcheck.cluster.store.replication.ReplicaPlacement;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds the files that need repair, by the catalog's index of files by replica. Each node holds its
 * own against its disk. Those of a node that is away or draining are dealt out by a coordinator,
 * each to its first live replica.
 */
public record RepairScan(
    Catalog catalog,
    Peers peers,
    LocalReplicas disk,
    StoragePolicy terms,
    RepairQueue repairs,
    StoreSettings settings,
    Clock clock) {
  public static final String DEAL = "/peer/repairs";

  /** Only a node that joins can help, and that is an event. */
  static final Duration AWAITING_NODES = Duration.ofHours(1);

  private static final Logger LOG = LoggerFactory.getLogger(RepairScan.class);
  private static final Duration DEAL_SILENCE = Duration.ofSeconds(5);

  /** After so long, a file's other replicas stop relying on the first. */
  private static final Duration SECOND_IN_LINE = Duration.ofSeconds(30);

  private static final Duration A_RESTART = Duration.ofMinutes(1);

  /** Files that the receiver is to look after. */
  public record Dealt(List<FileRow> files) {}

  /** Goes through all of this node's files, and rests so long for each. */
  void ownFiles(Duration restAFile) throws IOException, InterruptedException {
    String after = null;
    do {
      FilePage page = ownPage(after);
      missingAmong(page);
      clock.sleep(restAFile.multipliedBy(page.files().size()));
      after = page.next();
    } while (after != null);
  }

  FilePage ownPage(String after) throws IOException {
    return catalog.readRecent(new FilePage.Read(peers.self().id(), after));
  }

  /** Queues those that need repair, and returns those that this disk lacks. */
  List<FileRow> missingAmong(FilePage page) {
    var missing = new ArrayList<FileRow>();
    for (FileRow row : page.files()) {
      FileName file = FileName.parse(row.name());
      if (!disk.seemsSound(file, row.blob())) {
        missing.add(row);
        repairs.missing(file);
      } else if (row.replicas().stream().filter(this::isMember).limit(1).allMatch(peers::isSelf)) {
        accept(row);
      } else {
        delay(row).ifPresent(time -> repairs.suspect(file, time.plus(SECOND_IN_LINE)));
      }
    }
    return missing;
  }

  /** Takes a file on, if its replicas are not where they should be. */
  public void accept(FileRow row) {
    delay(row).ifPresent(time -> repairs.misplaced(row, time));
  }

  /** After how long a file with these replicas needs a look, if at all. */
  Optional<Duration> delay(FileRow row) {
    List<Member> live = peers.live(row.replicas());
    int wanted = terms.copies();
    if (live.isEmpty() || row.replicas().stream().anyMatch(peers.draining()::contains)) {
      return Optional.of(Duration.ZERO);
    }
    if (live.size() >= Math.max(wanted, row.replicas().size())) {
      String run = FileName.parse(row.name()).run();
      return ReplicaPlacement.fartherApart(peers, run, live, wanted).isEmpty()
          ? Optional.empty()
          : Optional.of(Duration.ZERO);
    }
    if (live.size() < wanted && live.containsAll(peers.workers())) {
      return Optional.of(AWAITING_NODES);
    }
    return Optional.of(
        Spread.isLastCopy(live, peers.workers()) ? Duration.ZERO : graceLeft(row.replicas()));
  }

  /** Until the first of these nodes that may only be restarting counts as gone. */
  Duration graceLeft(Collection<String> nodes) {
    return nodes.stream()
        .filter(node -> !isMember(node))
        .map(node -> settings.repairAfter().minus(peers.sinceLeaving(node)))
        .map(left -> left.isNegative() ? Duration.ZERO : left)
        .min(Duration::compareTo)
        .orElse(Duration.ZERO);
  }

  /** Deals out the files of all nodes that are away or draining. */
  void leavingNodes() throws IOException {
    for (String node : catalog.read(new FilePage.ReadHolders())) {
      String after = null;
      while (!isMember(node) || peers.draining().contains(node)) {
        FilePage page = catalog.readRecent(new FilePage.Read(node, after));
        deal(page.files());
        after = page.next();
        if (after == null) {
          dropRemovalsIfGone(node);
          break;
        }
      }
    }
  }

  private void deal(List<FileRow> rows) {
    var byNode = new LinkedHashMap<Member, List<FileRow>>();
    for (FileRow row : rows) {
      Member first = peers.live(row.replicas()).stream().findFirst().orElse(peers.self());
      byNode.computeIfAbsent(first, _ -> new ArrayList<>()).add(row);
    }
    byNode.forEach(
        (node, files) -> {
          if (peers.isSelf(node.id()) || !handsOver(node, files)) {
            files.forEach(this::accept);
          }
        });
  }

  private boolean handsOver(Member node, List<FileRow> files) {
    try {
      return peers.trusts(node.id())
          && peers.post(node, DEAL, new Dealt(files), Boolean.class, DEAL_SILENCE);
    } catch (IOException e) {
      LOG.debug("{} takes no repairs now", node.id(), e);
      return false;
    }
  }

  /** If it returns after all, it sets those copies aside. */
  private void dropRemovalsIfGone(String node) throws IOException {
    Duration patience = peers.draining().contains(node) ? A_RESTART : settings.retention();
    while (!isMember(node) && !peers.leftWithin(node, patience.plus(A_RESTART))) {
      RemovalPage page = catalog.readRecent(new RemovalPage.Read(node, null));
      if (page.rows().isEmpty()) {
        return;
      }
      catalog.execute(new ForgetRemovals(node, page.rows()));
    }
  }

  private boolean isMember(String node) {
    return peers.find(node).isPresent();
  }
}
