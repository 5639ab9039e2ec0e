package io.cutcheck.previous.store;

import io.cutcheck.previous.catalog.BackupFilter;
import io.cutcheck.previous.catalog.BatchDeletionNotes;
import io.cutcheck.previous.catalog.Catalog;
import io.cutcheck.previous.catalog.Note;
import io.cutcheck.previous.catalog.RunManifest;
import io.cutcheck.previous.catalog.SharedRecords;
import io.cutcheck.cluster.peer.Member;
import io.cutcheck.cluster.peer.PeerEndpoint;
import io.cutcheck.cluster.peer.Peers;
import io.cutcheck.cluster.peer.Transport;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/**
 * Restores the catalog from what the store holds, while the cluster runs. The node that is asked
 * leads all nodes through the same steps, best evidence first. A rebuild only makes acknowledged
 * calls again, so it is safe on a healthy cluster and can be repeated.
 */
public final class CatalogRebuilder {
  private static final String PATH = "/peer/rebuild";
  private static final String NOTES_PATH = "/peer/rebuild-notes";
  private static final String DELETIONS_PATH = "/peer/rebuild-deletions";
  private static final Duration LONGEST_STEP = Duration.ofHours(6);
  private static final int NODES_AT_ONCE = 32;
  private static final int RUNS_AT_ONCE = 8;

  private static final String UNFINISHED =
      "the rebuild is not finished, so nodes that await it stay closed. If what has failed is lost"
          + " for good, add --force";

  private enum Step {
    MANIFESTS_IN_USE,
    MANIFESTS_SET_ASIDE,
    LOGS_ALONE,
    RENEW_MANIFESTS,
    FINISH
  }

  private interface Import {
    RebuildReport run() throws IOException, InterruptedException;
  }

  private interface BatchStep {
    void take(String batch, List<Note> notes) throws IOException;
  }

  private final Catalog catalog;
  private final Peers peers;
  private final RebuildSource source;
  private final RunImporter importer;

  public CatalogRebuilder(
      Catalog catalog, Peers peers, RebuildSource source, RunImporter.TraceInspector inspector) {
    this.catalog = catalog;
    this.peers = peers;
    this.source = source;
    this.importer = new RunImporter(catalog, source, inspector, peers.self().id());
  }

  public PeerEndpoint endpoint() {
    return PeerEndpoint.post(PATH, call -> takeStep(call.json(Step.class, 100)));
  }

  /** Apart from the other steps, so that a node of an older version can say that it has none. */
  public PeerEndpoint notesEndpoint() {
    return PeerEndpoint.post(NOTES_PATH, call -> importNotes(call.json(Note.Kind.class, 100)));
  }

  /** The same for the deletions of batches that were under way. */
  public PeerEndpoint deletionsEndpoint() {
    return PeerEndpoint.post(DELETIONS_PATH, _ -> finishDeletions());
  }

  /**
   * The backup, if there is one, supplies what no manifest has. If something can't be read, no
   * weaker evidence takes its place, and nodes that await the rebuild go on waiting.
   *
   * @param force to finish all the same
   */
  public RebuildReport rebuild(Optional<CatalogBackup> backup, boolean force)
      throws IOException, InterruptedException {
    catalog.open();
    long session = catalog.session();
    source.beginRebuild(force);
    List<Member> nodes = source.isShared() ? List.of(peers.self()) : peers.all();
    RebuildReport report =
        notesOnEach(nodes, Note.Kind.DELETION_DOUBTED)
            .plus(notesOnEach(nodes, Note.Kind.RUN_DELETED))
            .plus(notesOnEach(nodes, Note.Kind.BATCH_CLEARED))
            .plus(onEach(nodes, Step.MANIFESTS_IN_USE))
            .plus(onEach(nodes, Step.MANIFESTS_SET_ASIDE))
            .plus(notesOnEach(nodes, Note.Kind.REJECTION))
            .plus(notesOnEach(nodes, Note.Kind.QUERY))
            .plus(onEachThatCan(nodes, DELETIONS_PATH, "", this::finishDeletions))
            // Once more, for the batches that their last runs have left since.
            .plus(notesOnEach(nodes, Note.Kind.BATCH_CLEARED));
    report = report.plus(missing(nodes, force));
    if (backup.isPresent() && (force || report.failures() == 0)) {
      report = report.plus(fromBackup(backup.get()));
    }
    for (Step step : List.of(Step.LOGS_ALONE, Step.RENEW_MANIFESTS, Step.FINISH)) {
      catalog.catchUp();
      if (catalog.session() != session) {
        return RebuildReport.failure(
                peers.self().id(),
                "it has lost its ZooKeeper session, and the catalog may have been replaced")
            .plus(report);
      }
      if (!force && report.failures() > 0) {
        return RebuildReport.problem(UNFINISHED).plus(report);
      }
      report = report.plus(onEach(nodes, step));
    }
    return report;
  }

  private RebuildReport missing(List<Member> asked, boolean force) throws IOException {
    List<String> missed = source.missedNodes(asked.stream().map(Member::id).toList(), force);
    return missed.isEmpty() || force
        ? RebuildReport.NOTHING
        : RebuildReport.failure(
            "reading the disks of " + String.join(", ", missed),
            "those nodes are down, and may have the only copies of some runs. Start them first");
  }

  private RebuildReport fromBackup(CatalogBackup backup) throws IOException {
    BackupFilter filter = backup.filterFor(catalog);
    RebuildReport report;
    try (Stream<RunManifest> manifests = backup.manifests()) {
      report =
          all(
              manifests,
              RUNS_AT_ONCE,
              saved ->
                  attempt(
                      saved.run(),
                      () ->
                          filter.believed(saved).orElse(null) instanceof RunManifest manifest
                              ? importer.fromBackup(manifest)
                              : RebuildReport.NOTHING));
    }
    catalog.archive().restore(filter.believed(backup.sharedRecords()));
    return filter.withheld().stream()
        .map(RebuildReport::problem)
        .reduce(report, RebuildReport::plus);
  }

  private RebuildReport onEach(List<Member> nodes, Step step) {
    return all(
        nodes.stream(),
        NODES_AT_ONCE,
        node ->
            attempt(
                node.id(),
                () ->
                    peers.isSelf(node.id())
                        ? takeStep(step)
                        : peers.post(node, PATH, step, RebuildReport.class, LONGEST_STEP)));
  }

  private RebuildReport notesOnEach(List<Member> nodes, Note.Kind kind) {
    return onEachThatCan(nodes, NOTES_PATH, kind, () -> importNotes(kind));
  }

  private RebuildReport onEachThatCan(List<Member> nodes, String path, Object body, Import own) {
    return all(
        nodes.stream(),
        NODES_AT_ONCE,
        node -> attempt(node.id(), peers.isSelf(node.id()) ? own : () -> ask(node, path, body)));
  }

  private RebuildReport ask(Member node, String path, Object body) throws IOException {
    try {
      return peers.post(node, path, body, RebuildReport.class, LONGEST_STEP);
    } catch (IOException e) {
      if (Transport.ErrorReply.isUnknownCall(e)) {
        return RebuildReport.NOTHING;
      }
      throw e;
    }
  }

  private RebuildReport finishDeletions() throws IOException {
    catalog.catchUp();
    BatchDeletionNotes deletions = catalog.notes().ofBatchDeletions();
    return onEachBatch((batch, notes) -> deletions.finish(batch, notes, importer::hasLogs));
  }

  private RebuildReport onEachBatch(BatchStep step) throws IOException {
    StoredNotes notes = source.notes();
    Note.Kind kind = Note.Kind.BATCH_CLEARED;
    return all(
        notes.names(kind).stream(),
        RUNS_AT_ONCE,
        batch ->
            attempt(
                batch,
                () -> {
                  step.take(batch, notes.of(kind, batch));
                  return RebuildReport.NOTHING;
                }));
  }

  private RebuildReport importNotes(Note.Kind kind) throws IOException {
    catalog.catchUp();
    if (kind == Note.Kind.DELETION_DOUBTED) {
      source.recallOlderVersions();
      // What can't be read is reported by the later steps, which read it too.
      onEachBatch(catalog.notes().ofBatchDeletions()::hideUnfinished);
    }
    StoredNotes notes = source.notes();
    return all(
        notes.names(kind).stream(),
        RUNS_AT_ONCE,
        name ->
            attempt(
                name,
                () -> {
                  if (kind == Note.Kind.RUN_DELETED) {
                    catalog.notes().deleteRun(name, notes.of(kind, name), importer::hasLogs);
                  } else {
                    catalog.notes().restore(kind, name, notes.of(kind, name), peers.self().id());
                  }
                  return RebuildReport.NOTHING;
                }));
  }

  private RebuildReport takeStep(Step step) throws IOException {
    catalog.catchUp();
    if (step == Step.MANIFESTS_IN_USE) {
      source.joinRebuild();
    }
    if (step == Step.FINISH) {
      RebuildReport report = restoreShared(); // Once more, for batches that have appeared since.
      catalog.archive().removeClearedBindings();
      source.finishRebuild();
      catalog.missing().giveUp();
      return report;
    }
    // Reading logs takes memory, so those go one at a time.
    RebuildReport report =
        all(
            source.runs().stream(),
            step == Step.LOGS_ALONE ? 1 : RUNS_AT_ONCE,
            run -> attempt(run, () -> importRun(run, step)));
    return step == Step.MANIFESTS_SET_ASIDE
        ? report.plus(importIndexed()).plus(restoreShared())
        : report;
  }

  private RebuildReport importIndexed() throws IOException {
    var report = new AtomicReference<>(RebuildReport.NOTHING);
    source.forEachIndexed(
        keys ->
            report.accumulateAndGet(
                all(keys.stream(), RUNS_AT_ONCE, key -> attempt(key, () -> importOverlooked(key))),
                RebuildReport::plus));
    return report.get();
  }

  private RebuildReport importOverlooked(String key) throws IOException, InterruptedException {
    return source.overlooked(key).orElse(null) instanceof RunManifest manifest
        ? importer.fromManifest(manifest).plus(importer.listIfLost(manifest))
        : RebuildReport.NOTHING;
  }

  private RebuildReport restoreShared() {
    return attempt(
        "the shared records of " + peers.self().id(),
        () -> {
          if (source.sharedRecords().orElse(null) instanceof SharedRecords shared) {
            catalog.archive().restore(shared);
          }
          return RebuildReport.NOTHING;
        });
  }

  private RebuildReport importRun(String run, Step step) throws IOException, InterruptedException {
    if (step == Step.LOGS_ALONE) {
      return importer.fromLogsAlone(run);
    }
    if (step == Step.RENEW_MANIFESTS) {
      source.renewManifest(run);
      return importer.listIfLost(run);
    }
    RebuildReport report = RebuildReport.NOTHING;
    for (RunManifest manifest : source.manifests(run, step == Step.MANIFESTS_SET_ASIDE)) {
      report = report.plus(importer.fromManifest(manifest));
    }
    return report;
  }

  private static <T> RebuildReport all(
      Stream<T> items, int atOnce, Function<T, RebuildReport> work) {
    return items
        .gather(Gatherers.mapConcurrent(atOnce, work))
        .reduce(RebuildReport.NOTHING, RebuildReport::plus);
  }

  private static RebuildReport attempt(String subject, Import work) {
    try {
      return work.run();
    } catch (IOException e) {
      return RebuildReport.failure(subject, e.getMessage());
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      return RebuildReport.failure(subject, "it was interrupted");
    }
  }
}
