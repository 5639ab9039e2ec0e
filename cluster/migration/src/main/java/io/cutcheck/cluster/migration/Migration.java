package io.cutcheck.cluster.migration;

import io.cutcheck.cluster.catalog.Catalog;
import io.cutcheck.cluster.catalog.DamagedRows;
import io.cutcheck.cluster.catalog.RowConversion;
import io.cutcheck.cluster.catalog.file.FileSlice;
import io.cutcheck.cluster.common.BackgroundTasks;
import io.cutcheck.cluster.common.Bucket;
import io.cutcheck.cluster.common.CrashPoint;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.cluster.gate.BatchService;
import io.cutcheck.cluster.gate.SuiteSource;
import io.cutcheck.cluster.keeper.InitialRows;
import io.cutcheck.cluster.peer.PeerEndpoint;
import io.cutcheck.cluster.peer.Peers;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.apache.curator.framework.CuratorFramework;
import org.apache.zookeeper.ZooKeeper;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Upgrades the catalog of a version before 3.0. The leader of a cluster without blocks does it:
 *
 * <ol>
 *   <li>The {@link UpgradePreconditions} must hold, before and after it locks the old tree.
 *   <li>It streams the tree into rows, which the keeper stores as a snapshot.
 *   <li>It seals the tree, and marks the disks and the bucket. There is no way back from the seal.
 *   <li>Once block 1 is confirmed, the tree is deleted and the {@link FingerprintBackfill} are
 *       read.
 * </ol>
 *
 * The tree stays whole until block 1, so after any failure the next leader simply begins again.
 */
public final class Migration implements InitialRows {
  private static final Logger LOG = LoggerFactory.getLogger(Migration.class);
  private static final Duration SHOWN_AFTER = Duration.ofSeconds(5);
  private static final Duration POLL = Duration.ofSeconds(1);

  /** Reads a stored report. */
  public interface Reports {
    byte[] bytes(FileSlice report) throws IOException;
  }

  /** Opens a session that uses only this node's own ZooKeeper server. */
  public interface OwnServer {
    ZooKeeper connect() throws IOException;
  }

  private interface Step<T> {
    T take(OldCatalog catalog, TreeLock lock) throws IOException, InterruptedException;
  }

  private final OldTree.Source trees;
  private final OldDisk disk;
  private final Optional<OldBucket> bucket;
  private final OldDiskSurvey survey;
  private final TreeCopies treeCopies;
  private final UpgradePreconditions preconditions;
  private final Duration retention;
  private final Peers peers;
  private final BackgroundTasks tasks;
  private volatile Optional<String> olderNodes = Optional.empty();
  private volatile Long busySinceNanos;
  private volatile boolean finished;

  /** The copies and the retention are this node's flags. */
  public Migration(
      Path data,
      int copies,
      Duration retention,
      Optional<Bucket> bucket,
      CuratorFramework curator,
      OwnServer server,
      Peers peers,
      BackgroundTasks tasks) {
    this.trees = OldTree.of(curator);
    this.disk = new OldDisk(data.resolve("store"));
    this.bucket = bucket.map(OldBucket::new);
    this.retention = retention;
    this.peers = peers;
    this.tasks = tasks;
    survey = new OldDiskSurvey(disk, trees, retention, peers);
    treeCopies = new TreeCopies(server, survey);
    preconditions =
        new UpgradePreconditions(survey, treeCopies, this.bucket, copies, tasks.clock());
    until(
        "older nodes",
        () -> {
          olderNodes = UpgradePreconditions.olderNodes(new OldCatalog(trees.current()));
          return finished;
        });
  }

  /** To be served whether or not the node is ready. */
  public List<PeerEndpoint> endpoints() {
    return Stream.concat(survey.endpoints().stream(), Stream.of(treeCopies.endpoint())).toList();
  }

  /** Beside older nodes there may be no leader to say it. This costs no traffic. */
  public Optional<String> whyNotReady() {
    // An attempt that is refused at once must not hide the reason.
    if (busySinceNanos instanceof Long since && tasks.clock().hasElapsed(SHOWN_AFTER, since)) {
      return Optional.of(Unavailable.UPGRADING);
    }
    return finished ? Optional.empty() : olderNodes;
  }

  @Override
  public boolean fill(Target target) throws IOException, InterruptedException {
    return step(
        (catalog, lock) -> {
          if (!preconditions.checkAndLock(catalog, lock)) {
            return false;
          }
          LOG.info("upgrading the catalog of an older version");
          try {
            new TreeImport(catalog, retention, target).run(lock.catalogId().orElseThrow());
          } catch (UncheckedIOException | DamagedRows notTheTreesFault) {
            throw notTheTreesFault;
          } catch (RuntimeException damage) {
            LOG.warn("the old catalog can't be read", damage);
            lock.unlock();
            throw preconditions.remember(
                damage instanceof UpgradeRefused refused
                    ? refused
                    : UpgradeRefused.unsound("reading it ended in " + damage));
          }
          CrashPoint.UPGRADE_IMPORTED.reach();
          return true;
        });
  }

  @Override
  public void stored() throws IOException, InterruptedException {
    LOG.info("the new catalog is stored, so the old one is now sealed");
    CrashPoint.UPGRADE_STORED.reach();
    step(
        (catalog, lock) -> {
          preconditions.requireUnchanged(catalog, lock);
          lock.seal();
          CrashPoint.UPGRADE_SEALED.reach();
          survey.markAll();
          if (bucket.isPresent()) {
            bucket.get().mark(disk.keepCopyOf(catalog.tree()));
          }
          return null;
        });
    CrashPoint.UPGRADE_MARKED.reach();
  }

  @Override
  public List<RowConversion> conversions() {
    return RowConversions.ALL;
  }

  private <T> T step(Step<T> step) throws IOException, InterruptedException {
    try {
      return OldTree.checked(
          () -> {
            var catalog = new OldCatalog(trees.current());
            var lock = new TreeLock(catalog.tree());
            lock.catalogId().ifPresent(_ -> busySinceNanos = tasks.clock().nanoTime());
            return step.take(catalog, lock);
          });
    } catch (Unavailable e) {
      throw e.getCause() instanceof UpgradeRefused ? new Refused(e.getMessage()) : e;
    } finally {
      busySinceNanos = null;
    }
  }

  /**
   * Call it once the catalog answers, and before the store uses this disk. It marks a disk that was
   * away during the upgrade, and refuses one with the data of any other old catalog.
   */
  public void finish(Catalog catalog) throws IOException, InterruptedException {
    OldTree.checked(
        () -> {
          List<String> marks = disk.catalogIds();
          if (!marks.isEmpty()) {
            if (disk.hasOldData()
                && !catalog.read(new UpgradeRow.Read()).catalogs().containsAll(marks)) {
              throw new UpgradeRefused(
                  "%s has an older version's data, and this cluster was not upgraded from its catalog. Nothing was changed. If this node has joined the wrong cluster, correct its --keepers or --zookeeper. If the ZooKeeper servers' folders were lost, start all nodes with that version, run its \"cutcheck cluster rebuild --server URL\", and upgrade again"
                      .formatted(disk.store()));
            }
            disk.mark();
          }
          return null;
        });
    finished = true;
  }

  /** Does what is left, in the background, once the store can be read. */
  public void start(Catalog catalog, Reports reports, SuiteSource suites) {
    until(
        "the end of the upgrade",
        () -> {
          UpgradeRow upgrade = catalog.readRecent(new UpgradeRow.Read());
          var lock = new TreeLock(trees.current());
          // Old folders of the keepers may bring the tree back at any later time.
          boolean hasTree =
              lock.catalogId().filter(upgrade.catalogs()::contains).isPresent()
                  && !lock.isCleared();
          if (upgrade.ended() && !hasTree || !peers.isFirstCoordinator()) {
            return upgrade.ended() && !hasTree;
          }
          CrashPoint.UPGRADE_CONFIRMED.reach();
          boolean grouped = FingerprintBackfill.fill(catalog, reports);
          if (grouped && !upgrade.ended()) {
            new BatchService(catalog, suites, tasks.clock()).issues().rateOldMutes();
            catalog.execute(new UpgradeRow.End());
          }
          if (hasTree) {
            lock.clear();
          }
          if (grouped) {
            LOG.info("the upgrade is complete");
          }
          return grouped;
        });
  }

  private void until(String name, OldTree.Work<Boolean> isDone) {
    tasks.once(
        name,
        () -> {
          while (true) {
            try {
              if (OldTree.checked(isDone)) {
                return;
              }
            } catch (IOException e) {
              LOG.debug("{} must wait", name, e);
            }
            tasks.clock().sleep(POLL);
          }
        });
  }
}
