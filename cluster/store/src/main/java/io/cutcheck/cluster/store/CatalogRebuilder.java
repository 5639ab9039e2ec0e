package io.cutcheck.cluster.store;

import io.cutcheck.cluster.catalog.BackupFilter;
import io.cutcheck.cluster.catalog.Catalog;
import io.cutcheck.cluster.catalog.RunManifest;
import io.cutcheck.cluster.catalog.SharedRecords;
import io.cutcheck.cluster.peer.Member;
import io.cutcheck.cluster.peer.PeerEndpoint;
import io.cutcheck.cluster.peer.Peers;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/**
 * Restores the catalog from what the store holds, while the cluster runs. The node that is asked
 * leads all nodes through the same steps, best evidence first. A rebuild only adds records, so it
 * is safe on a healthy cluster and can be repeated.
 */
public final class CatalogRebuilder {
  private static final String PATH = "/peer/rebuild";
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

  /**
   * The backup, if there is one, supplies what no manifest has. If something can't be read, no
   * weaker evidence takes its place, and nodes that await the rebuild go on waiting.
   *
   * @param force to finish all the same
   */
  public RebuildReport rebuild(Optional<CatalogBackup> backup, boolean force)
      throws IOException, InterruptedException {
    catalog.open();
    source.beginRebuild(force);
    List<Member> nodes = source.isShared() ? List.of(peers.self()) : peers.all();
    RebuildReport report =
        onEach(nodes, Step.MANIFESTS_IN_USE).plus(onEach(nodes, Step.MANIFESTS_SET_ASIDE));
    if (backup.isPresent() && (force || report.failures() == 0)) {
      report = report.plus(fromBackup(backup.get()));
    }
    for (Step step : List.of(Step.LOGS_ALONE, Step.RENEW_MANIFESTS, Step.FINISH)) {
      if (!force && report.failures() > 0) {
        return RebuildReport.problem(UNFINISHED).plus(report);
      }
      report = report.plus(onEach(nodes, step));
    }
    return report;
  }

  private RebuildReport fromBackup(CatalogBackup backup) throws IOException {
    var filter = new BackupFilter(catalog);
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
                              ? importer.fromManifest(manifest)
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

  private RebuildReport takeStep(Step step) throws IOException {
    catalog.catchUp();
    if (step == Step.FINISH) {
      RebuildReport report = restoreShared(); // Once more, for batches that have appeared since.
      source.finishRebuild();
      return report;
    }
    // Reading logs takes memory, so those go one at a time.
    RebuildReport report =
        all(
            source.runs().stream(),
            step == Step.LOGS_ALONE ? 1 : RUNS_AT_ONCE,
            run -> attempt(run, () -> importRun(run, step)));
    return step == Step.MANIFESTS_SET_ASIDE ? report.plus(restoreShared()) : report;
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
      return RebuildReport.NOTHING;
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
