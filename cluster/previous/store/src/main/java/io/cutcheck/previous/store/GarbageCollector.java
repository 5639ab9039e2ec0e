package io.cutcheck.previous.store;

import io.cutcheck.previous.catalog.Catalog;
import io.cutcheck.previous.catalog.CheckEntry;
import io.cutcheck.previous.catalog.CheckId;
import io.cutcheck.previous.catalog.RunEntry;
import io.cutcheck.previous.catalog.RunManifest;
import io.cutcheck.previous.catalog.RunTable;
import io.cutcheck.cluster.common.Blob;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.cluster.peer.Peers;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.locks.ReentrantLock;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Removes this node's files that no record needs: of deleted runs, of runs that have moved to other
 * replicas, and superseded reports.
 *
 * <p>It can't race a writer, and no clock decides that. A writer reads the fence, has its files
 * confirmed, and commits only if the fence has not moved. The collector notes the disk's stamp,
 * raises the fence, reads the records, and removes only if the stamp has not moved. A writer that
 * read the fence before it was raised is either in the records that were read or fails. One that
 * read it after has moved the stamp, or finds the file gone and sends it again.
 *
 * <p>It does not take the catalog's silence for a deletion, since the catalog may have gone back in
 * time. Files are destroyed only if the {@link DisposalRule} lets their manifest go. Any others go
 * to the {@link SetAsideFolder} first.
 */
final class GarbageCollector {
  private static final Logger LOG = LoggerFactory.getLogger(GarbageCollector.class);
  private static final int RUNS_AT_ONCE = RunTable.READS_AT_ONCE;

  private final Catalog catalog;
  private final NodeDisk disk;
  private final LocalReplicas replicas;
  private final ManifestFolder manifests;
  private final SetAsideFolder setAside;
  private final DisposalRule rule;
  private final String self;

  GarbageCollector(Catalog catalog, NodeDisk disk, String self) {
    this.catalog = catalog;
    this.disk = disk;
    this.replicas = disk.replicas();
    this.manifests = disk.manifests();
    this.setAside = disk.setAside();
    this.rule = new DisposalRule(catalog);
    this.self = self;
  }

  /** Whether there seems to be anything to remove. Costs no write. */
  boolean seesGarbage(String run) throws IOException {
    if (replicas.stamp(run) < 0) {
      return false;
    }
    Set<Blob> needed = needed(run, true);
    return needed.isEmpty() || replicas.hasFilesBesides(run, needed);
  }

  /** Whether the run that this node's manifest describes has been deleted. */
  boolean seesTombstone(String run) throws IOException {
    Optional<RunManifest> local = manifests.read(run);
    return local.isPresent() && catalog.tombstones().contains(local.get());
  }

  /**
   * @param othersHoldIt whether the run's replicas have just confirmed all its files; only then
   *     does a node that is no replica give up its copies
   */
  void collect(String run, boolean othersHoldIt) throws IOException {
    ReentrantLock lock = manifests.lock(run);
    lock.lock();
    try {
      long stamp = replicas.stamp(run);
      if (stamp < 0) {
        return; // Another worker was first. No scan would ever see a manifest that is written now.
      }
      catalog.runs().raiseFence(run);
      // In this order, a catalog that goes back between the two reads is noticed by the second.
      Set<Blob> needed = needed(run, othersHoldIt);
      Optional<RunManifest> current = rule.current(run, manifests.read(run).stream().toList());
      requireOwnCatalog();
      setAsideWhatTheCatalogLacks(run, current);
      restorePinsThatNobodyAsksFor(current, manifests.read(run).stream().toList());
      if (current.isPresent() && !needed.isEmpty()) {
        manifests.write(current.get());
      } else {
        manifests.delete(run);
      }
      replicas.retainOnly(run, needed, stamp);
    } finally {
      lock.unlock();
    }
  }

  /**
   * Brings the run's manifest up to date if that forgets nothing, also before the disk is bound.
   */
  void renewManifest(String run) throws IOException {
    ReentrantLock lock = manifests.lock(run);
    lock.lock();
    try {
      List<RunManifest> local = manifests.read(run).stream().toList();
      // A manifest beside other logs of that name would pass them off as superseded files.
      if (rule.current(run, local).orElse(null) instanceof RunManifest current
          && replicas.files(run).contains(current.record().trace())
          && !local.contains(current)
          && local.stream().allMatch(manifest -> manifest.isCoveredBy(current))) {
        manifests.write(current);
      }
    } finally {
      lock.unlock();
    }
  }

  boolean hasManifest(String run) throws IOException {
    return manifests.read(run).isPresent();
  }

  Optional<RunManifest> latestManifest(String run) throws Unavailable {
    catalog.catchUp();
    return catalog.archive().manifest(run);
  }

  /**
   * Gives a new copy its manifest.
   *
   * @param before the run's when the copying began. If it was deleted meanwhile, bare logs would
   *     pass for a run of version 1.0
   */
  void addManifest(String run, Optional<RunManifest> before) throws IOException {
    ReentrantLock lock = manifests.lock(run);
    lock.lock();
    try {
      catalog.catchUp(); // A change that came before the logs has found nothing here to describe.
      renewManifest(run);
      if (before.isPresent()
          && !hasManifest(run)
          && replicas.files(run).contains(before.get().record().trace())) {
        manifests.write(before.get());
      }
    } finally {
      lock.unlock();
    }
  }

  /** Whether this node has an acknowledged run, or a record of one, that the catalog lacks. */
  boolean holdsUnrecorded() throws IOException {
    catalog.catchUp();
    if (replicas.isForeignTo(catalog)) {
      return replicas.runCount() > 0;
    }
    String id = catalog.id();
    List<String> aside = setAside.runs();
    List<String> names =
        Stream.concat(replicas.runs().stream(), aside.stream()).distinct().toList();
    for (var scan = catalog.runs().scan(names); scan.next() instanceof RunEntry run; ) {
      var stored = new ArrayList<RunManifest>();
      manifests.read(run.name()).filter(local -> !local.isCurrent(run, id)).ifPresent(stored::add);
      stored.addAll(setAside.manifests(run.name()));
      for (RunManifest manifest : stored) {
        if (!rule.isObsolete(manifest, catalog.archive().manifest(run.name()))) {
          catalog.catchUp(); // The manifest may be younger than what was read.
          if (!rule.isObsolete(manifest, catalog.archive().manifest(run.name()))) {
            return true;
          }
        }
      }
    }
    return false;
  }

  /** This node's manifests that are set aside, or at a glance not the catalog's. */
  List<RunManifest> manifestsThatDiffer() throws IOException {
    String id = catalog.id();
    var stored = new ArrayList<RunManifest>();
    for (var some : replicas.runs().stream().gather(Gatherers.windowFixed(RUNS_AT_ONCE)).toList()) {
      var finished = new ArrayList<RunManifest>();
      for (RunEntry run : catalog.runs().readAll(some)) {
        try {
          manifests
              .read(run.name())
              .ifPresent(local -> (local.isCurrent(run, id) ? finished : stored).add(local));
        } catch (IOException e) {
          LOG.warn("can't read the manifest of {}: {}", run.name(), e.toString());
        }
      }
      stored.addAll(withLostVerdicts(finished));
    }
    for (String run : setAside.runs()) {
      stored.addAll(setAside.manifests(run));
    }
    return stored;
  }

  /** A run's entry does not show how far its checks have come. */
  private List<RunManifest> withLostVerdicts(List<RunManifest> finished) throws Unavailable {
    List<CheckId> ids =
        finished.stream()
            .flatMap(m -> m.checks().keySet().stream().map(name -> new CheckId(m.run(), name)))
            .toList();
    var open = new HashSet<String>();
    for (var some : ids.stream().gather(Gatherers.windowFixed(RUNS_AT_ONCE)).toList()) {
      List<Optional<CheckEntry>> checks = catalog.checks().readAll(some);
      for (int i = 0; i < some.size(); i++) {
        if (checks.get(i).filter(check -> check.record().isFinal()).isEmpty()) {
          open.add(some.get(i).run());
        }
      }
    }
    return finished.stream().filter(manifest -> open.contains(manifest.run())).toList();
  }

  /** What this node's manifests of the run know, in use or set aside. */
  StoredKnowledge knowledgeOf(String run) throws IOException {
    var stored = new ArrayList<RunManifest>();
    // In this order, one that is being set aside is not missed.
    manifests.read(run).ifPresent(stored::add);
    stored.addAll(setAside.manifests(run));
    catalog.catchUp();
    return rule.knowledge(run, stored).and(disk.notes().knowledgeOf(catalog.runs().read(run)));
  }

  /** Lets go of what was set aside, once it is deleted, back in the catalog, or past retention. */
  void sweepSetAside(RetentionPolicy retention) throws IOException {
    for (String run : setAside.runs()) {
      ReentrantLock lock = manifests.lock(run);
      lock.lock();
      try {
        sweepSetAside(run, retention);
      } finally {
        lock.unlock();
      }
    }
    disk.sweepUnacknowledged();
  }

  void sweepNotes(RetentionPolicy retention, Peers peers) throws IOException {
    if (replicas.belongsTo(catalog)) {
      disk.notes().sweep(catalog, retention, AbsentDisks.review(catalog, peers, retention));
    }
  }

  private void sweepSetAside(String run, RetentionPolicy retention) throws IOException {
    long now = catalog.clock().now();
    List<RunManifest> aside = setAside.manifests(run);
    Optional<RunManifest> current = rule.current(run, aside);
    requireOwnCatalog();
    restorePinsThatNobodyAsksFor(current, aside);
    boolean traceIsKnown =
        current.isPresent() && setAside.files(run).containsKey(current.get().record().trace());
    boolean isKnown =
        traceIsKnown
            || current.isPresent() && aside.stream().anyMatch(m -> m.isCoveredBy(current.get()));
    // The catalog may be lost again, so it is the manifest on this disk that must cover the others.
    Optional<RunManifest> stored = isKnown && takeBack(current.get()) ? current : Optional.empty();
    var kept = new ArrayList<RunManifest>();
    for (RunManifest manifest : aside) {
      if (!rule.isObsolete(manifest, stored) && !rule.hasWaitedOut(manifest, retention)) {
        kept.add(manifest);
      }
    }
    boolean waiting =
        setAside.undescribedSince(run).filter(since -> !retention.isOver(since, now)).isPresent();
    setAside.retainOnly(run, kept, waiting && !traceIsKnown && !isNameDeleted(run));
  }

  /**
   * Puts the run's files back in use, since they may be the only copies. If they are not needed
   * here, the usual collection finds that. Returns whether the manifest was stored too.
   */
  private boolean takeBack(RunManifest current) throws IOException {
    replicas.track(current.run());
    for (Blob file : current.files()) {
      setAside.restore(current.run(), file);
    }
    return manifests.replaceIfCovered(current);
  }

  /**
   * Before an expiry only the record's replicas are asked, and a restored record may name others
   * than those that took the pin. That only keeps a run for longer, so it need not wait for a
   * rebuild.
   */
  private void restorePinsThatNobodyAsksFor(Optional<RunManifest> current, List<RunManifest> stored)
      throws Unavailable {
    if (current.isPresent() && !current.get().record().replicas().contains(self)) {
      for (RunManifest manifest : stored) {
        if (manifest.hasPinThatIsLostIn(current.get().record())) {
          catalog.archive().restorePin(manifest);
        }
      }
    }
  }

  private void setAsideWhatTheCatalogLacks(String run, Optional<RunManifest> current)
      throws IOException {
    Optional<RunManifest> local = manifests.read(run);
    Set<Blob> files = replicas.files(run);
    if (local.isPresent()) {
      if (!rule.isObsolete(local.get(), current)) {
        setAside.add(local.get());
        LOG.warn(
            "the catalog lacks records of {} that this node has, as after a restore. The files are"
                + " set aside; \"cutcheck cluster rebuild\" adopts them",
            run);
      }
    } else if (!files.isEmpty()
        && current.filter(known -> files.contains(known.record().trace())).isEmpty()
        && !isNameDeleted(run)) {
      setAside.addUndescribed(run, files, catalog.clock().now());
      LOG.info(
          "no record names the files of {}, as after an abandoned upload; they are set aside", run);
    }
  }

  /** No rebuild adopts files without a manifest then, unless the catalog is lost first. */
  private boolean isNameDeleted(String run) throws Unavailable {
    return catalog.tombstones().containsName(run) || catalog.marks().wasDeleted(run);
  }

  private void requireOwnCatalog() throws IOException {
    if (!replicas.belongsTo(catalog)) {
      throw new Unavailable("the catalog is not the one that these files belong to");
    }
  }

  private Set<Blob> needed(String name, boolean othersHoldIt) throws Unavailable {
    RunEntry run = catalog.runs().read(name);
    if (!run.exists() || othersHoldIt && !run.record().replicas().contains(self)) {
      return Set.of();
    }
    return Set.copyOf(catalog.runs().files(run));
  }
}
