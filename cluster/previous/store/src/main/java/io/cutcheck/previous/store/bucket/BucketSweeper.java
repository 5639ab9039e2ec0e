package io.cutcheck.previous.store.bucket;

import io.cutcheck.previous.catalog.Catalog;
import io.cutcheck.previous.catalog.RunEntry;
import io.cutcheck.cluster.common.BackgroundTasks;
import io.cutcheck.cluster.common.Blob;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.previous.store.RetentionPolicy;
import io.cutcheck.previous.store.bucket.BucketLayout.RunObject;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Compares the whole bucket with the catalog: expires runs, and finds garbage, stale manifests and
 * lost files.
 */
final class BucketSweeper {
  private static final Logger LOG = LoggerFactory.getLogger(BucketSweeper.class);
  private static final int RUNS_AT_ONCE = 200;

  /**
   * A check without a file can hide a stray object, so each sweep counts exactly for about so many
   * runs.
   */
  private static final int SAMPLED_RUNS = 100;

  /** Spares an upload in progress from having to send its files again. Safety doesn't need it. */
  private static final Duration QUIET = Duration.ofMinutes(5);

  /** What a sweep found: runs that the catalog lacks, and runs whose trace the bucket lacks. */
  record Findings(Set<String> setAside, Set<String> lost) {
    Findings() {
      this(new TreeSet<>(), new TreeSet<>());
    }
  }

  private final Catalog catalog;
  private final BucketLayout layout;
  private final BucketCollector collector;
  private final RetentionPolicy retention;
  private final BackgroundTasks tasks;
  private int runCount;
  private volatile Findings findings = new Findings();

  BucketSweeper(BucketCollector collector) {
    this.catalog = collector.catalog();
    this.layout = collector.layout();
    this.collector = collector;
    this.retention = collector.retention();
    this.tasks = layout.tasks();
  }

  Findings findings() {
    return findings;
  }

  /** For a node that is no coordinator any more. */
  void forget() {
    findings = new Findings();
  }

  void sweep() throws IOException {
    collector.ownership().require();
    var found = new Findings();
    var unlisted = new TreeSet<>(catalog.runs().names());
    runCount = unlisted.size();
    var some = new TreeMap<String, List<RunObject>>();
    layout.forEachRun(
        (run, objects) -> {
          unlisted.remove(run);
          some.put(run, objects);
          if (some.size() == RUNS_AT_ONCE) {
            visit(some, found);
            some.clear();
          }
        });
    unlisted.forEach(run -> some.put(run, List.of()));
    visit(some, found);
    findings = found;
  }

  private void visit(Map<String, List<RunObject>> runs, Findings found) throws IOException {
    long now = catalog.clock().now();
    for (var scan = catalog.runs().scan(List.copyOf(runs.keySet()));
        scan.next() instanceof RunEntry run; ) {
      try {
        List<RunObject> objects = runs.get(run.name());
        boolean due = run.exists() && retention.isDue(run.record(), now);
        boolean expired = due && retention.expire(run, now, collector::knowledgeOf);
        if ((due || needsCollecting(run, objects)) && collector.collect(run.name())) {
          found.setAside().add(run.name());
        }
        if (run.exists() && !expired && lacksTrace(run, objects)) {
          found.lost().add(run.name());
        }
      } catch (Unavailable e) {
        if (Thread.currentThread().isInterrupted()) {
          throw e;
        }
        LOG.warn("{} is left for the next sweep: {}", run.name(), e.getMessage());
      }
    }
  }

  /** A run has one manifest, which is newer than its files, and a file for each record at most. */
  private boolean needsCollecting(RunEntry run, List<RunObject> objects) throws Unavailable {
    List<RunObject> manifests = objects.stream().filter(RunObject::isManifest).toList();
    if (!run.exists()) {
      Instant quietSince = tasks.clock().now().minus(QUIET);
      return !manifests.isEmpty()
          || !objects.isEmpty()
              && objects.stream().allMatch(object -> object.info().modified().isBefore(quietSince));
    }
    boolean sampled = tasks.random().nextInt(1 + runCount) < SAMPLED_RUNS;
    long files =
        objects.stream()
            .filter(object -> !object.isManifest())
            .map(RunObject::content)
            .distinct()
            .count();
    return manifests.size() != 1
        || files > (sampled ? catalog.runs().files(run).size() : 1 + run.checks())
        || objects.stream().anyMatch(object -> object.isNewerThan(manifests.getFirst()));
  }

  /** The listing is older than the record, so a miss is checked again. */
  private boolean lacksTrace(RunEntry run, List<RunObject> objects) throws IOException {
    Blob trace = run.record().trace();
    return objects.stream().noneMatch(object -> object.content().equals(trace.hash()))
        && layout.copiesOf(run.name(), trace).isEmpty()
        && catalog.runs().read(run.name()).exists();
  }
}
