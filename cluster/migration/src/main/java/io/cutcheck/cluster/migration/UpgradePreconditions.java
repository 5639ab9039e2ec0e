package io.cutcheck.cluster.migration;

import io.cutcheck.cluster.catalog.cluster.Terms;
import io.cutcheck.cluster.common.Clock;
import io.cutcheck.cluster.common.CrashPoint;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.cluster.peer.Member;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Gatherers;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Whether the old tree may be read: no older node runs, all servers have the same tree, enough
 * disks answer, and none of them, nor the bucket, knows more. Whatever this refuses is left as the
 * old version can use it.
 */
final class UpgradePreconditions {

  private static final Logger LOG = LoggerFactory.getLogger(UpgradePreconditions.class);
  private static final int MOST_NAMED = 10;

  /** Nodes that are restarted together come up over some seconds. */
  private static final Duration STRAGGLERS = Duration.ofSeconds(15);

  /** Reading every manifest is slow, so a refusal stands this long among the same members. */
  private static final Duration REFUSAL_STANDS = Duration.ofSeconds(30);

  /** One node's silence voids only its own group's answers. */
  private static final int AUDITED_TOGETHER = 50;

  private record Refusal(UpgradeRefused reason, List<Member> members, long atNanos) {}

  private final OldDiskSurvey survey;
  private final TreeCopies trees;
  private final Optional<OldBucket> bucket;
  private final int copies;
  private final Clock clock;
  private final long startedAtNanos;
  private final Set<Member> withNothingOld = ConcurrentHashMap.newKeySet();
  private volatile List<Member> asked = List.of();
  private volatile Refusal last;
  private volatile Set<Long> checkedTree;

  UpgradePreconditions(
      OldDiskSurvey survey, TreeCopies trees, Optional<OldBucket> bucket, int copies, Clock clock) {
    this.survey = survey;
    this.trees = trees;
    this.bucket = bucket;
    this.copies = copies;
    this.clock = clock;
    startedAtNanos = clock.nanoTime();
  }

  static Optional<String> olderNodes(OldCatalog catalog) {
    return Optional.of(catalog.members())
        .filter(nodes -> !nodes.isEmpty())
        .map(Unavailable::besideOlderNodes);
  }

  /** False if no old version has stored anything. */
  boolean checkAndLock(OldCatalog catalog, TreeLock lock) throws IOException {
    asked = survey.peers().all();
    if (last instanceof Refusal refusal
        && refusal.members.equals(asked)
        && !clock.hasElapsed(REFUSAL_STANDS, refusal.atNanos)) {
      throw refusal.reason;
    }
    try {
      if (lock.isSealed()) {
        checkedTree = trees.requireAlike();
        return true;
      }
      if (lock.catalogId().isEmpty()) {
        requireNothingOld(catalog);
        return false;
      }
      check(catalog, lock);
      LOG.info("the older version's catalog is sound. It is now locked, and checked once more");
      CrashPoint.UPGRADE_CHECKED.reach();
      lock.lock();
      CrashPoint.UPGRADE_LOCKED.reach();
      checkedTree = trees.requireAlike();
      check(catalog, lock); // A node that was only paused may have written meanwhile.
      return true;
    } catch (UpgradeRefused refused) {
      lock.unlock();
      throw remember(orSplit(refused));
    } catch (Unavailable waiting) {
      lock.unlock();
      throw waiting;
    }
  }

  /** A split explains what a tree lacks, and needs another cure. */
  private UpgradeRefused orSplit(UpgradeRefused refused) {
    try {
      trees.requireAlike();
      return refused;
    } catch (UpgradeRefused split) {
      return split;
    }
  }

  UpgradeRefused remember(UpgradeRefused refused) {
    last = new Refusal(refused, asked, clock.nanoTime());
    return refused;
  }

  /** A former leader may have unlocked it, and an old ZooKeeper server checks no ACLs. */
  void requireUnchanged(OldCatalog catalog, TreeLock lock) throws Unavailable {
    if (!lock.isSealed() && (!lock.isLocked() || olderNodes(catalog).isPresent())) {
      throw new Unavailable(
          "an older node may have written during the upgrade, which begins again");
    }
    trees.requireStill(checkedTree);
  }

  private void requireNothingOld(OldCatalog catalog) throws IOException {
    requireNoOlderNode(catalog);
    if (catalog.runNames().findAny().isPresent()) {
      throw UpgradeRefused.unsound("it has runs, but no id");
    }
    List<Member> doubtful =
        survey.peers().all().stream()
            .filter(node -> !survey.peers().isLarge() || !withNothingOld.contains(node))
            .toList();
    for (var group : doubtful.stream().gather(Gatherers.windowFixed(AUDITED_TOGETHER)).toList()) {
      survey.audit(group);
      withNothingOld.addAll(group);
    }
    if (bucket.isPresent()) {
      bucket.get().requireUnused();
    }
  }

  private void check(OldCatalog catalog, TreeLock lock) throws IOException {
    requireNoOlderNode(catalog);
    String stored = catalog.location();
    if (!stored.equals(bucket.map(it -> it.bucket().location()).orElse(Terms.DISKS))) {
      throw new UpgradeRefused(
          "the cluster keeps its files in %s. Nothing was changed. Start every node with the --store that it had, if any"
              .formatted(stored));
    }
    if (catalog.roster().loss() != null && !catalog.roster().loss().isNull()) {
      throw UpgradeRefused.unsound("it has taken the place of one that was lost");
    }
    AnsweringNodes quorum = AnsweringNodes.of(catalog, copies);
    List<String> absent = quorum.silent(survey.peers().all().stream().map(Member::id).toList());
    if (!absent.isEmpty() && !clock.hasElapsed(STRAGGLERS, startedAtNanos)) {
      throw new Unavailable("the upgrade of the catalog waits for " + some(absent));
    }
    List<String> silent = quorum.silent(survey.audit(survey.peers().all()));
    if (!quorum.canDoWithout(silent)) {
      throw new UpgradeRefused(
          "the upgrade of the catalog waits for the disks of %s. Nothing was changed. Start those nodes. If they or their disks are gone for good, first let the older version replace their copies, and drain them there"
              .formatted(some(silent)));
    }
    if (bucket.isPresent()) {
      String id = lock.catalogId().orElseThrow();
      bucket
          .get()
          .requireKnownTo(new OldCatalogCheck(catalog, id, survey.retention()), catalog, id);
    }
  }

  private static void requireNoOlderNode(OldCatalog catalog) throws Unavailable {
    if (olderNodes(catalog).orElse(null) instanceof String reason) {
      throw new Unavailable(reason);
    }
  }

  private static String some(List<String> nodes) {
    return String.join(", ", nodes.subList(0, Math.min(nodes.size(), MOST_NAMED)))
        + (nodes.size() > MOST_NAMED ? " and others" : "");
  }
}
