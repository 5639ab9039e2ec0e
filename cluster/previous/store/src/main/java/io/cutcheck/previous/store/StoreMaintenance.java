package io.cutcheck.previous.store;

import io.cutcheck.previous.catalog.Catalog;
import io.cutcheck.previous.catalog.RunEntry;
import io.cutcheck.previous.catalog.RunManifest;
import io.cutcheck.previous.catalog.RunRecord;
import io.cutcheck.cluster.common.BackgroundTasks;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.cluster.peer.Member;
import io.cutcheck.cluster.peer.Peers;
import io.cutcheck.previous.store.ReplicaRepair.State;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The replicated store's background work. Events (a node came or went, a copy failed or is bad) put
 * runs in the repair queue at once. A slow anti-entropy scan and a scrubber find whatever no event
 * has announced.
 */
final class StoreMaintenance {
  private static final Logger LOG = LoggerFactory.getLogger(StoreMaintenance.class);
  private static final int REVIEW_WORKERS = 2;

  /** Repairing a small run is nearly all waiting, for peers, their disks and the catalog. */
  private static final int REPAIR_WORKERS = 6;

  private static final Duration SHORTEST_ROUND = Duration.ofSeconds(15);
  private static final Duration SWEEP_EVERY = Duration.ofMinutes(10);
  private static final Duration NOTES_EVERY = Duration.ofSeconds(15);

  /** Each costs the catalog a few reads, and only catches what a lost message has left stale. */
  private static final int MANIFESTS_A_ROUND = 100;

  private static final Duration RETRY = Duration.ofSeconds(5);
  private static final Duration RETRY_MOVE = Duration.ofSeconds(30);

  /** So the whole cluster samples at most 20 runs a second. */
  private static final Duration SAMPLE_PAUSE_A_NODE = Duration.ofMillis(50);

  /** Spares an upload in progress from having to send its files again. Safety doesn't need it. */
  private static final Duration QUIET = Duration.ofSeconds(10);

  private final Catalog catalog;
  private final Peers peers;
  private final LocalReplicas disk;
  private final ManifestFolder manifestFolder;
  private final ManifestReplicator manifests;
  private final RepairQueue repairs;
  private final ReplicaRepair repair;
  private final GarbageCollector collector;
  private final RetentionPolicy retention;
  private final StoreSettings settings;
  private final ClusterTerms terms;
  private final BackgroundTasks tasks;

  StoreMaintenance(
      Catalog catalog,
      Peers peers,
      NodeDisk disk,
      ManifestReplicator manifests,
      RepairQueue repairs,
      ReplicaRepair repair,
      GarbageCollector collector,
      RetentionPolicy retention,
      StoreSettings settings,
      ClusterTerms terms,
      BackgroundTasks tasks) {
    this.tasks = tasks;
    this.catalog = catalog;
    this.peers = peers;
    this.disk = disk.replicas();
    this.manifestFolder = disk.manifests();
    this.manifests = manifests;
    this.repairs = repairs;
    this.repair = repair;
    this.collector = collector;
    this.retention = retention;
    this.settings = settings;
    this.terms = terms;
  }

  void start() {
    disk.onDamage(run -> repairs.lacking(run, Duration.ZERO));
    peers.onChange(this::joined, node -> repairs.left(node, settings.repairAfter()));
    // Nothing in this lane is throttled, or a run that has just got a second copy would block it.
    work(repairs.lastCopies(), REPAIR_WORKERS, false);
    for (int i = 0; i < REPAIR_WORKERS; i++) {
      tasks.repeat("counting copies", Duration.ZERO, () -> count(repairs.uncounted().take()));
    }
    work(repairs.repairs(), REPAIR_WORKERS, true);
    for (int i = 0; i < REVIEW_WORKERS; i++) {
      tasks.repeat("review", Duration.ZERO, () -> lookAt(repairs.reviews().take()));
    }
    tasks.repeat("anti-entropy scan", Duration.ofSeconds(1), this::scan);
    Duration sweepEvery = Collections.min(List.of(SWEEP_EVERY, settings.retention().dividedBy(4)));
    tasks.repeat(
        "set-aside sweep",
        sweepEvery,
        () -> {
          collector.sweepSetAside(retention);
          collector.sweepNotes(retention, peers);
        });
    tasks.repeat("copies of notes", NOTES_EVERY, manifests::repairNotes);
    tasks.repeat("scrub", Duration.ZERO, new Scrubber(disk, tasks)::scrubForAWhile);
    tasks.repeat("sample", Duration.ofSeconds(5), this::sample);
  }

  private void joined(String node) {
    repairs.joined(node);
    List<Member> newcomer = peers.live(List.of(node));
    repairs.lackingIf(
        holders -> {
          List<Member> live = peers.live(holders);
          return newcomer.stream()
              .anyMatch(member -> Spread.displacedBy(member, live, terms.copies()).isPresent());
        });
  }

  /** A run that waits for a throttled copy would keep this lane from freeing any space. */
  private void lookAt(String run) throws InterruptedException {
    try {
      if (repairs.isLacking(run) && catalog.runs().read(run).exists()) {
        repairs.retry(run, Duration.ZERO);
      } else {
        review(run, true);
      }
    } catch (Unavailable e) {
      repairs.schedule(run, RETRY);
    }
  }

  private void count(String run) {
    repairs.counted(run, FileCountAudit.withAllFiles(peers, disk, run, repairs.holders(run)));
  }

  private void work(DueRuns lane, int workers, boolean mayWait) {
    for (int i = 0; i < workers; i++) {
      tasks.repeat("repair", Duration.ZERO, () -> review(lane.take(), mayWait));
    }
  }

  private void review(String run, boolean mayWait) throws InterruptedException {
    try {
      State state = repair.repair(run, mayWait);
      if (state == State.LACKING) {
        boolean here = disk.files(run).size() > catalog.runs().read(run).checks();
        repairs.lacking(run, here ? unlessHopeless(RETRY) : RETRY);
        return;
      }
      if (state == State.CROWDED) {
        repairs.lacking(run, RETRY_MOVE);
      } else {
        repairs.whole(run);
      }
      if (collector.seesGarbage(run)) {
        if (!disk.idleFor(run, QUIET) && state == State.GONE && !collector.seesTombstone(run)) {
          repairs.schedule(run, QUIET);
          return;
        }
        collector.collect(run, state != State.GONE);
      }
      if (disk.stamp(run) < 0) {
        repairs.forget(run);
      }
    } catch (IOException e) {
      LOG.debug("can't look after {} now", run, e);
      repairs.retry(run, RETRY);
    }
  }

  /** With too few nodes, only one that joins can help, and that is an event. */
  private Duration unlessHopeless(Duration delay) {
    return peers.all().size() < terms.copies() ? Duration.ofHours(1) : delay;
  }

  /**
   * Compares the disk with the records and the other replicas. The catalog's load from this is the
   * same at any size.
   */
  private void scan() throws IOException, InterruptedException {
    List<String> names = disk.runs();
    String catalogId = catalog.id();
    long now = catalog.clock().now();
    var audit = new FileCountAudit(peers, repairs, tasks.clock());
    var older = new OlderHolders(catalog, peers, terms, retention, manifests);
    var stale = new ArrayList<String>();
    for (var scan = catalog.runs().scan(names); scan.next() instanceof RunEntry run; ) {
      if (!run.exists() || retention.expire(run, now, older::beforeExpiry)) {
        repairs.schedule(run.name(), Duration.ZERO);
        continue;
      }
      RunRecord record = run.record();
      Optional<RunManifest> manifest = manifestFolder.read(run.name());
      if (manifest.isEmpty()) {
        manifests.refresh(run.name());
      } else if (!manifest.get().isCurrent(run, catalogId)) {
        stale.add(run.name());
      }
      repairs.sharedWith(run.name(), record.replicas());
      if (!record.replicas().contains(peers.self().id())
          || disk.files(run.name()).size() > 1 + run.checks()) {
        repairs.schedule(run.name(), QUIET);
      } else if (!disk.files(run.name()).contains(record.trace())) {
        repairs.lacking(run.name());
      } else if (!Collections.disjoint(record.replicas(), peers.draining())) {
        repairs.lacking(run.name());
      } else if (peers.live(record.replicas()).size() < terms.copies()) {
        repairs.lacking(run.name(), unlessHopeless(settings.repairAfter()));
      } else if (!ReplicaPlacement.fartherApart(
              peers, run.name(), peers.live(record.replicas()), terms.copies())
          .isEmpty()) {
        repairs.lacking(run.name());
      } else {
        audit.expect(run.name(), disk.files(run.name()).size(), record.replicas());
      }
    }
    audit.take();
    Collections.shuffle(stale, tasks.random());
    for (String run : stale.subList(0, Math.min(MANIFESTS_A_ROUND, stale.size()))) {
      manifests.refresh(run);
    }
    long millis = Math.max(1000L * peers.all().size(), 10L * names.size());
    tasks
        .clock()
        .sleep(
            Duration.ofMillis(
                Math.min(
                    Math.max(millis, SHORTEST_ROUND.toMillis()),
                    settings.retention().toMillis() / 4)));
  }

  /**
   * The anti-entropy scan only counts reports. This finds one that is missing, or left over, in
   * time.
   */
  private void sample() throws InterruptedException {
    List<String> names = disk.runs();
    if (!names.isEmpty()) {
      repairs.schedule(names.get(tasks.random().nextInt(names.size())), QUIET);
    }
    tasks.clock().sleep(SAMPLE_PAUSE_A_NODE.multipliedBy(peers.all().size()));
  }
}
