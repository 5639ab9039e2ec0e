package io.cutcheck.previous.store.bucket;

import io.cutcheck.previous.catalog.Catalog;
import io.cutcheck.previous.catalog.CheckEntry;
import io.cutcheck.previous.catalog.RunEntry;
import io.cutcheck.previous.catalog.RunManifest;
import io.cutcheck.previous.catalog.SharedRecords;
import io.cutcheck.cluster.common.BackgroundTasks;
import io.cutcheck.cluster.common.Blob;
import io.cutcheck.cluster.common.Sha256;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.cluster.peer.PeerEndpoint;
import io.cutcheck.cluster.peer.Peers;
import io.cutcheck.previous.store.ClusterTerms;
import io.cutcheck.previous.store.DisposalRule;
import io.cutcheck.previous.store.DrainWatcher;
import io.cutcheck.previous.store.ManifestUpdater;
import io.cutcheck.previous.store.RebuildSource;
import io.cutcheck.previous.store.RecordCodec;
import io.cutcheck.previous.store.RetentionPolicy;
import io.cutcheck.previous.store.SharedRecordsMerger;
import io.cutcheck.previous.store.StoredKnowledge;
import io.cutcheck.previous.store.StoredNotes;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Gatherers;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The background work on a bucket. Each node writes the manifests for its own changes, and the
 * coordinators sweep.
 */
final class BucketMaintenance implements ManifestUpdater.Destination {
  private static final Logger LOG = LoggerFactory.getLogger(BucketMaintenance.class);
  private static final String SWEEP_PATH = "/peer/sweep";
  private static final Duration LONGEST_LOOK = Duration.ofSeconds(2);
  private static final int SURVEYED_AT_ONCE = 32;
  private static final int READS_OF_SHARED = 3;
  private static final Duration SURVEY_EVERY = Duration.ofSeconds(15);
  private static final Duration SWEEP_EVERY = Duration.ofMinutes(10);
  private static final Duration TIME_TO_DELETE = Duration.ofSeconds(30);

  /** Hints beyond this many are left to the next sweep. */
  private static final int MOST_HINTS = 10_000;

  private final Catalog catalog;
  private final Peers peers;
  private final BucketLayout layout;
  private final BucketReader reader;
  private final ManifestIndex index;
  private final BucketOwnership ownership;
  private final ClusterTerms terms;
  private final BackgroundTasks tasks;
  private final RetentionPolicy retention;
  private final BucketCollector collector;
  private final ManifestUpdater updater;
  private final SharedRecordsMerger merger;
  private final BucketSweeper sweeper;
  private final StoredNotes notes;
  private final Duration sweepEvery;
  private final BlockingQueue<BackgroundTasks.Task> hints = new LinkedBlockingQueue<>(MOST_HINTS);
  private final Semaphore surveysWanted = new Semaphore(0);
  private final Semaphore sweepsWanted = new Semaphore(1);
  private volatile Long recalledInSession;
  private volatile long seenConnection;

  /** Whether the next sweep is also to hold the notes against the catalog. */
  private final AtomicBoolean notesWanted = new AtomicBoolean();

  BucketMaintenance(
      Catalog catalog,
      Peers peers,
      BucketLayout layout,
      BucketReader reader,
      BucketOwnership ownership,
      ClusterTerms terms) {
    this.ownership = ownership;
    this.catalog = catalog;
    this.peers = peers;
    this.layout = layout;
    this.reader = reader;
    this.terms = terms;
    this.tasks = layout.tasks();
    retention = new RetentionPolicy(catalog, terms);
    index = new ManifestIndex(catalog, peers, layout);
    collector =
        new BucketCollector(
            catalog,
            layout,
            index,
            ownership,
            retention,
            new DisposalRule(catalog),
            new SetAsideLogs(catalog, layout, reader, retention),
            this::hintLater);
    updater = ManifestUpdater.listening(catalog, this, tasks);
    merger = new SharedRecordsMerger(catalog, retention);
    sweeper = new BucketSweeper(collector);
    notes = new StoredNotes(shelf(Collections.emptyNavigableSet()));
    sweepEvery = Collections.min(List.of(SWEEP_EVERY, terms.ownRetention().dividedBy(4)));
  }

  void start() {
    updater.start();
    index.start(ownership);
    new DrainWatcher(catalog, peers, _ -> {}).start(tasks);
    retention.startClock(peers, tasks);
    ownership.startCounting(terms::retention, sweepsWanted::release, surveysWanted::release);
    tasks.repeat("survey", Duration.ZERO, this::survey);
    tasks.repeat("clean-up", Duration.ZERO, () -> hints.take().run());
    tasks.repeat("sweep", Duration.ofSeconds(1), this::sweep);
  }

  /** The call with which a node that has rebuilt the catalog asks for a sweep. */
  PeerEndpoint endpoint() {
    return PeerEndpoint.post(
        SWEEP_PATH,
        _ -> {
          sweepsWanted.release();
          return null;
        });
  }

  private BucketNotes shelf(NavigableSet<String> indexed) {
    return new BucketNotes(layout, index, indexed, ownership::isBehind);
  }

  RebuildSource rebuildSource() {
    return rebuildSource(Collections.emptyNavigableSet());
  }

  private RebuildSource rebuildSource(NavigableSet<String> indexed) {
    return new BucketRebuildSource(
        catalog,
        layout,
        reader,
        index,
        new AtomicReference<>(indexed),
        ownership,
        collector.aside(),
        retention,
        () -> peers.coordinators().forEach(node -> peers.tell(node, SWEEP_PATH)));
  }

  BucketSweeper.Findings findings() {
    return sweeper.findings();
  }

  /** A slow listing holds up no pin. */
  StoredKnowledge knowledgeOf(RunEntry run) throws IOException {
    var answer = new LinkedBlockingQueue<StoredKnowledge>();
    tasks.once(
        "reading manifests",
        () -> answer.add(collector.knowledgeOf(run).and(notes.knowledgeOf(run))));
    try {
      return Objects.requireNonNullElse(
          tasks.clock().await(LONGEST_LOOK, answer::poll), StoredKnowledge.unread(run));
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new Unavailable("the call was interrupted", e);
    }
  }

  StoredKnowledge awaitKnowledgeOf(RunEntry run) throws IOException {
    return collector.knowledgeOf(run);
  }

  void restoreRejections() throws IOException {
    notes.restoreRejections(catalog, retention);
  }

  /** In a new session the catalog may have lost something, if only its last moments. */
  void findLosses() throws IOException {
    catalog.missing().surveyIfATreeGaveWay();
    if (ownership.isBehind()) {
      recallSuites(); // Or a bare name would mean the text before a lost edit.
    }
    sweepForLosses();
  }

  private void sweepForLosses() {
    seenConnection = catalog.connection();
    notesWanted.set(true);
    sweepsWanted.release();
  }

  void collectSoon(String run) {
    hints.offer(() -> collector.collect(run));
  }

  private void hintLater(BackgroundTasks.Task hint) {
    tasks.once(
        "a later clean-up",
        () -> {
          tasks.clock().sleep(TIME_TO_DELETE);
          hints.offer(hint);
        });
  }

  /**
   * If a check still names the file and the bucket still has no sound copy, it is computed again.
   */
  void recomputeIfLost(String name, Blob file) {
    hints.offer(
        () -> {
          RunEntry run = catalog.runs().read(name);
          for (CheckEntry check : catalog.checks().of(name)) {
            if (run.exists()
                && file.equals(check.record().file())
                && reader.bytes(name, file).isEmpty()
                && catalog.change(run).forgetFile(check, peers.self().id()).commit()) {
              LOG.warn("no sound copy is left of the file of {}; it is computed again", check.id());
            }
          }
        });
  }

  @Override
  public void write(RunManifest manifest) throws IOException {
    long session = catalog.session();
    ownership.requireLastKnown();
    index.put(manifest);
    ownership.requireAfterWriting(session);
    pruneSoon(manifest);
  }

  @Override
  public void update(RunManifest manifest) throws IOException {
    ownership.requireLastKnown();
    index.put(manifest);
    ownership.requireAfterUpdating();
    pruneSoon(manifest);
  }

  private void pruneSoon(RunManifest manifest) {
    boolean first =
        manifest.record().batches().size() <= 1
            && manifest.checks().size() <= 1
            && manifest.files().size() == 1;
    if (!first) {
      hints.offer(() -> collector.pruneBelow(manifest));
    }
  }

  @Override
  public void write(SharedRecords shared) throws IOException {
    ownership.require();
    SharedRecords merged = merger.merge(shared, earlierShared());
    layout.bucket().put(BucketLayout.SHARED_RECORDS, RecordCodec.encode(merged));
  }

  @Override
  public void write(StoredNotes.Dated note, List<String> near) throws IOException {
    long session = catalog.session();
    ownership.requireLastKnown();
    notes.add(note);
    ownership.requireAfterWriting(session); // So a successor's rebuild finds it.
  }

  /** One wrong answer must not pass for its absence, and a damaged one must not stay for good. */
  private Optional<SharedRecords> earlierShared() throws IOException {
    Optional<SharedRecords> found = Optional.empty();
    for (int attempt = 0; attempt < READS_OF_SHARED && found.isEmpty(); attempt++) {
      found =
          layout
              .bucket()
              .get(
                  BucketLayout.SHARED_RECORDS,
                  in -> RecordCodec.decode(in.readAllBytes(), SharedRecords.class).orElse(null));
    }
    return found;
  }

  /**
   * What lasts gets an object of its own, which no slow writer of all the records can overwrite.
   */
  @Override
  public void replicate(SharedRecords change) throws IOException {
    long session = catalog.session();
    if (change.hasLastingRecords()) {
      byte[] bytes = RecordCodec.encode(change);
      ownership.require();
      index.put(BucketLayout.ISSUES + Sha256.of(bytes).hash(), bytes);
    } else {
      write(catalog.archive().sharedRecords());
    }
    ownership.requireAfterWriting(session); // So a successor's rebuild finds it.
  }

  @Override
  public void recallSuites() throws IOException {
    long session = catalog.session();
    if (!Objects.equals(recalledInSession, session)) {
      // The latest edits may have only their own objects.
      recall(ownership.isBehind() ? rebuildSource().sharedRecords() : earlierShared());
      recalledInSession = session;
    }
  }

  private void recall(Optional<SharedRecords> copy) throws IOException {
    ownership.require();
    if (copy.isPresent()) {
      catalog.archive().recall(copy.get());
    }
  }

  @Override
  public StoredNotes notes() {
    return notes;
  }

  @Override
  public boolean keepsSharedRecords() {
    return peers.isCoordinator();
  }

  /** Finds what a catalog that is behind has lost. */
  private void survey() throws IOException, InterruptedException {
    tasks.clock().<Boolean>await(SURVEY_EVERY, surveysWanted::tryAcquire);
    surveysWanted.drainPermits();
    if (peers.isCoordinator() && catalog.missing().awaitsSurvey()) {
      NavigableSet<String> indexed = noteUnlisted(noteMissing(layout.runs()));
      var found = new StoredNotes(shelf(indexed));
      found.noteLostCalls(catalog, retention);
      found.restoreRejections(catalog, retention);
      if (ownership.isBehind()) {
        recall(rebuildSource(indexed).sharedRecords());
      }
      catalog.missing().endSurvey();
    }
    if (seenConnection != catalog.connection()) {
      sweepForLosses();
    }
  }

  /** Returns the keys of their manifests. */
  private Set<String> noteMissing(Collection<String> runs) throws IOException {
    var keys = new HashSet<String>();
    for (var some : runs.stream().gather(Gatherers.windowFixed(SURVEYED_AT_ONCE)).toList()) {
      var reads = some.stream().map(run -> tasks.submit(() -> layout.allManifestsOf(run))).toList();
      var stored = new ArrayList<RunManifest>();
      for (var read : reads) {
        stored.addAll(result(read).values());
        keys.addAll(result(read).keySet());
      }
      catalog.missing().note(stored, terms.ownRetention());
    }
    return keys;
  }

  /** The same for the index's other manifests. Returns its keys of notes and issues. */
  private NavigableSet<String> noteUnlisted(Set<String> seen) throws IOException {
    var others = new TreeSet<String>();
    var unlisted = new ArrayList<String>();
    index.forEach(
        keys ->
            keys.stream()
                .filter(seen::add)
                .forEach(key -> (BucketLayout.isOfRun(key) ? unlisted : others).add(key)));
    for (var some : unlisted.stream().gather(Gatherers.windowFixed(SURVEYED_AT_ONCE)).toList()) {
      var reads =
          some.stream()
              .map(key -> tasks.submit(() -> layout.read(key, RunManifest.class)))
              .toList();
      var stored = new ArrayList<RunManifest>();
      for (var read : reads) {
        result(read).ifPresent(stored::add);
      }
      catalog.missing().note(stored, terms.ownRetention());
    }
    return others;
  }

  private static <T> T result(Future<T> read) throws Unavailable {
    try {
      return read.get();
    } catch (ExecutionException e) {
      throw new Unavailable("can't read a manifest: " + e.getCause().getMessage(), e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new Unavailable("the node is stopping", e);
    }
  }

  private void sweep() throws IOException, InterruptedException {
    if (!peers.isCoordinator()) {
      sweeper.forget();
      return;
    }
    tasks.clock().<Boolean>await(sweepEvery, sweepsWanted::tryAcquire);
    sweepsWanted.drainPermits();
    sweeper.sweep();
    ownership.require();
    noteMissing(sweeper.findings().setAside()); // The count can't show a loss of the last moments.
    if (notesWanted.getAndSet(false)) {
      try {
        notes.noteLostCalls(catalog, retention);
      } catch (IOException e) {
        notesWanted.set(true);
        throw e;
      }
    }
    long session = catalog.session();
    if (ownership.mayDestroy()) {
      shelf(Collections.emptyNavigableSet()).settle(catalog, session);
      notes.sweep(catalog, retention);
      collector.aside().expire();
      index.sweep();
    }
  }
}
