package io.cutcheck.previous.store;

import io.cutcheck.previous.catalog.Catalog;
import io.cutcheck.previous.catalog.RunEntry;
import io.cutcheck.previous.catalog.RunManifest;
import io.cutcheck.previous.catalog.RunRecord;
import io.cutcheck.previous.catalog.RunTransaction;
import io.cutcheck.cluster.common.Blob;
import io.cutcheck.cluster.common.Unavailable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * Adds one stored run to the catalog. Repeating that, or doing it on several nodes, is harmless.
 */
public final class RunImporter {
  /** Reads a stored file as logs. */
  public interface TraceInspector {
    /** A record with no replicas and no batches, or empty if the file is not a valid run. */
    Optional<RunRecord> describe(String run, Blob file, Path copy) throws IOException;
  }

  private final Catalog catalog;
  private final RebuildSource source;
  private final TraceInspector inspector;
  private final String self;

  RunImporter(Catalog catalog, RebuildSource source, TraceInspector inspector, String self) {
    this.catalog = catalog;
    this.source = source;
    this.inspector = inspector;
    this.self = self;
  }

  RebuildReport fromManifest(RunManifest manifest) throws IOException, InterruptedException {
    return fromManifest(manifest, false);
  }

  /**
   * @param evenWithoutLogs whether a run that the catalog has gets its pin, checks and verdicts
   *     back though its logs are lost
   */
  private RebuildReport fromManifest(RunManifest manifest, boolean evenWithoutLogs)
      throws IOException, InterruptedException {
    String name = manifest.run();
    catalog.tombstones().restore(manifest);
    RebuildReport done = RebuildReport.NOTHING;
    for (int failures = 0; failures < Catalog.ATTEMPTS; ) {
      RunEntry run = catalog.runs().read(name);
      if (catalog.tombstones().contains(manifest)) {
        return done;
      }
      if (run.exists()
          && manifest.deletedBefore().contains(run.record().nonce())
          && catalog.tombstones().contains(name, run.record())) {
        catalog.runs().delete(run); // It came from a backup or a stale disk, and was deleted since.
        failures++;
        continue;
      }
      if (run.exists() && !run.record().trace().equals(manifest.record().trace())) {
        if (catalog.tombstones().hasHad(manifest)) {
          return done; // Version 1.0 has deleted it. Its files stay set aside all the same.
        }
        return RebuildReport.problem(
            name
                + ": the catalog has other logs under this name, and keeps them. The stored ones"
                + " are of a run that a restore has lost, or that was deleted through a node of"
                + " version 1.0. Only if you want those back: download the current logs, delete"
                + " that run and rebuild again");
      }
      Set<String> clashes = catalog.archive().restoreSuites(manifest.suites());
      if (catalog.archive().restoreSome(run, manifest, clashes, self).isEmpty()) {
        catalog.archive().restoreStarts(manifest);
        return clashes.stream()
            .map(
                suite ->
                    RebuildReport.problem(
                        "the suite "
                            + suite
                            + " has another text now, so the verdicts on its old one stay set"
                            + " aside"))
            .reduce(done, RebuildReport::plus);
      }
      Optional<List<String>> replicas = source.secure(manifest);
      if (replicas.isEmpty() && !(evenWithoutLogs && run.exists())) {
        return done; // Another node may have the trace. If none has, it is listed as lost.
      }
      catalog.archive().restoreStarts(manifest);
      RunManifest placed = manifest.withReplicas(replicas.orElseGet(() -> run.record().replicas()));
      Optional<RunTransaction> change = catalog.archive().restoreSome(run, placed, clashes, self);
      if (change.isEmpty() || !change.get().commit()) {
        failures++;
      } else if (done.equals(RebuildReport.NOTHING)) {
        done = RebuildReport.of(run.exists() ? 0 : 1, run.exists() ? 1 : 0, 0);
        if (replicas.isEmpty()) {
          done = done.plus(noSoundCopy(name, ""));
        }
      }
    }
    throw Catalog.contended(name);
  }

  boolean hasLogs(RunEntry run) throws IOException {
    try {
      return source.mayHaveLogs(RunManifest.of(run.name(), run.record()));
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new Unavailable("it was interrupted", e);
    }
  }

  /** Once all nodes have given back what they could. */
  RebuildReport listIfLost(String run) throws IOException, InterruptedException {
    var stored = new ArrayList<>(source.manifests(run, true));
    if (!source.isShared() || !catalog.runs().read(run).exists()) {
      stored.addAll(source.manifests(run, false));
    }
    RebuildReport report = RebuildReport.NOTHING;
    for (RunManifest manifest : stored) {
      report = report.plus(listIfLost(manifest));
    }
    return report;
  }

  /** What an older version has left behind does not name its catalog, and may be long gone. */
  RebuildReport listIfLost(RunManifest stored) throws IOException, InterruptedException {
    RunEntry run = catalog.runs().read(stored.run());
    if (stored.catalog() != null
        && run.exists()
        && run.record().trace().equals(stored.record().trace())
        && !catalog.tombstones().contains(stored)
        && catalog.archive().restoreSuites(stored.suites()).isEmpty()) {
      // Or its batch would pass without a verdict that the catalog has lost.
      return fromManifest(stored, true).plus(listIfLost(stored, false));
    }
    return listIfLost(stored, stored.catalog() == null);
  }

  /** A backup's run is not missed once its time is up. */
  RebuildReport fromBackup(RunManifest manifest) throws IOException, InterruptedException {
    return fromManifest(manifest)
        .plus(listIfLost(manifest, source.retention().mayHaveExpired(manifest.record())));
  }

  private RebuildReport listIfLost(RunManifest manifest, boolean mayBeLongGone) throws IOException {
    RunEntry run = catalog.runs().read(manifest.run());
    if (run.exists() && run.record().batches().containsAll(manifest.record().batches())) {
      return RebuildReport.NOTHING;
    }
    return catalog
        .archive()
        .listAsLost(manifest, mayBeLongGone)
        .map(
            batches ->
                batches.isEmpty()
                    ? ""
                    : ", so it is listed as rejected in " + String.join(", ", batches))
        .map(listed -> noSoundCopy(manifest.run(), listed))
        .orElse(RebuildReport.NOTHING);
  }

  private static RebuildReport noSoundCopy(String run, String listed) {
    return RebuildReport.problem(
        "%s: no sound copy of its logs was found%s. Upload it again".formatted(run, listed));
  }

  /**
   * For files from version 1.0, which wrote no manifests, and for uploads to older nodes that were
   * cut short.
   */
  RebuildReport fromLogsAlone(String run) throws IOException, InterruptedException {
    if (catalog.runs().read(run).exists()
        || catalog.tombstones().containsName(run)
        || catalog.marks().wasDeleted(run)) {
      return RebuildReport.NOTHING;
    }
    Optional<RunManifest> found = source.inspectUndescribed(run, inspector);
    int added = found.isPresent() ? fromManifest(found.get()).runs() : 0;
    return RebuildReport.of(added, 0, added);
  }
}
