package io.cutcheck.cluster.store.bucket;

import io.cutcheck.cluster.catalog.Catalog;
import io.cutcheck.cluster.catalog.file.FileRow;
import io.cutcheck.cluster.catalog.file.FileTable;
import io.cutcheck.cluster.catalog.file.StoredFile;
import io.cutcheck.cluster.catalog.repair.LoseFile;
import io.cutcheck.cluster.catalog.repair.RecoverFile;
import io.cutcheck.cluster.catalog.repair.SetAside;
import io.cutcheck.cluster.common.Blob;
import io.cutcheck.cluster.common.Clock;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.cluster.store.Fence;
import io.cutcheck.cluster.store.FileName;
import io.cutcheck.cluster.store.FilePage;
import io.cutcheck.cluster.store.RunsOfFiles;
import io.cutcheck.cluster.store.StoreViewReader;
import io.cutcheck.cluster.store.cleanup.OrphanSweep;
import io.cutcheck.cluster.store.cleanup.PackSearch;
import io.cutcheck.cluster.store.cleanup.Repacker;
import io.cutcheck.cluster.store.cleanup.UnreferencedFiles;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Holds a listing of the bucket against the catalog's files, both in the order of their names. It
 * sets the {@link UnreferencedFiles} aside, and finds the files that are missing. A listing decides
 * nothing: one that is wrong costs only requests.
 */
final class BucketSweeper {
  private static final Logger LOG = LoggerFactory.getLogger(BucketSweeper.class);
  private static final int MOST_REPORTED = 10_000;

  /** Logs can't be had again, and an object store may deny them for the time of an outage. */
  private static final Duration LOST_AFTER = Duration.ofHours(1);

  private final Catalog catalog;
  private final StoreViewReader views;
  private final Fence fence;
  private final BucketFiles files;
  private final Repacker packs;
  private final Clock clock;
  private final RunsOfFiles runs;
  private final PackSearch search;
  private final OrphanSweep orphans;
  private volatile Map<FileName, Long> missingSinceNanos = Map.of();
  private volatile int runsSetAside;

  BucketSweeper(
      Catalog catalog,
      StoreViewReader views,
      Fence fence,
      BucketFiles files,
      Repacker packs,
      Clock clock) {
    this.packs = packs;
    this.catalog = catalog;
    this.views = views;
    this.fence = fence;
    this.files = files;
    this.clock = clock;
    runs = new RunsOfFiles(catalog);
    PackSearch.Source source = (file, reader) -> files.bucket().get(file.toString(), reader);
    search = new PackSearch(catalog, source);
    orphans =
        new OrphanSweep(
            catalog,
            FileTable.BUCKET,
            source,
            (_, file, content) -> files.bucket().put(file.toString(), content));
  }

  /** The runs that lacked a file in the last sweep. */
  List<String> runsMissing() {
    return runs.of(missingSinceNanos.keySet()).stream().sorted().toList();
  }

  int runsSetAside() {
    return runsSetAside;
  }

  /** Another node sweeps from now on. */
  void forget() {
    missingSinceNanos = Map.of();
    runsSetAside = 0;
  }

  void sweep() throws IOException {
    var pass = new Pass();
    files
        .bucket()
        .list(
            FileName.RUNS + "/",
            object -> {
              if (BucketFiles.nameOf(object.key()).orElse(null) instanceof FileName file) {
                pass.listed(file, object.bytes());
              }
            });
    pass.finish();
    runs.lookUp(pass.missing.keySet());
    missingSinceNanos = pass.missing;
    runsSetAside = pass.strayRuns.size();
  }

  /** One sweep's state. */
  private final class Pass {
    private final long startedAt = catalog.position();
    private final Deque<FileRow> rows = new ArrayDeque<>();
    private final Map<FileName, Long> unnamed = new LinkedHashMap<>();
    private final Map<FileName, Long> missing = new HashMap<>();
    private final Set<String> strayRuns = new HashSet<>();
    private String lastRead;
    private boolean readAll;

    void listed(FileName file, long bytes) throws IOException {
      String name = file.toString();
      while (next() instanceof FileRow row && row.name().compareTo(name) < 0) {
        unlisted(rows.removeFirst());
      }
      if (next() instanceof FileRow row && row.name().equals(name)) {
        rows.removeFirst();
        if (bytes != row.blob().bytes()) {
          unlisted(row);
        }
      } else {
        unnamed.put(file, bytes);
        if (unnamed.size() == UnreferencedFiles.PAGE) {
          setAside();
        }
      }
    }

    void finish() throws IOException {
      while (next() != null) {
        unlisted(rows.removeFirst());
      }
      setAside();
    }

    private FileRow next() throws IOException {
      if (rows.isEmpty() && !readAll) {
        FilePage page = catalog.readRecent(new FilePage.Read(FileTable.BUCKET, lastRead));
        rows.addAll(page.files());
        lastRead = page.next();
        readAll = lastRead == null;
      }
      return rows.peekFirst();
    }

    private void unlisted(FileRow row) throws IOException {
      FileName file = FileName.parse(row.name());
      if (file.stamp() > startedAt
          || missing.size() == MOST_REPORTED
          || files.hasSound(row)
          || views.current(row.name()).file() == null
          || isSalvaged(row)) {
        return;
      }
      long since = missingSinceNanos.getOrDefault(file, clock.nanoTime());
      if (!clock.hasElapsed(LOST_AFTER, since)) {
        LOG.warn("{} has no sound copy of {}", files.bucket().location(), file);
        missing.put(file, since);
      } else if (catalog.execute(new LoseFile(row, startedAt))) {
        LOG.warn("{} is lost. A report is computed again; logs must be uploaded again", file);
      }
    }

    private boolean isSalvaged(FileRow row) throws IOException {
      try {
        return packs.salvage(row);
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        throw new Unavailable("the node is stopping", e);
      }
    }

    private boolean recoversAny(UnreferencedFiles strays) throws IOException {
      boolean any = false;
      for (FileRow row : strays.missed()) {
        if (files.hasSound(row)) {
          long stamp = views.recent(null).stamp();
          catalog.execute(
              new RecoverFile(new StoredFile(row.name(), row.blob(), List.of(), stamp)));
          LOG.info("{} counted as lost, and is back", row.name());
          any = true;
        }
      }
      return any;
    }

    private void setAside() throws IOException {
      if (unnamed.isEmpty()) {
        return;
      }
      var read = new UnreferencedFiles.Read(FileTable.BUCKET, List.copyOf(unnamed.keySet()));
      UnreferencedFiles strays = catalog.readRecent(read);
      if (recoversAny(strays)) {
        strays = catalog.readRecent(read);
      }
      long leastFenced = Long.MAX_VALUE;
      for (FileName file : strays.files()) {
        leastFenced =
            Math.min(leastFenced, file.stamp() < strays.fence() ? leastFenced : file.stamp());
      }
      if (fence.raiseAbove(leastFenced)) {
        strays = catalog.readRecent(read);
      }
      long below = strays.fence();
      List<FileName> fenced = strays.files().stream().filter(it -> it.stamp() < below).toList();
      fenced.stream()
          .limit(Math.max(0, MOST_REPORTED - strayRuns.size()))
          .forEach(file -> strayRuns.add(file.run()));
      search.through(fenced);
      // Those of versions before 3.0 stay for good: no history tells if they were acknowledged.
      List<FileRow> dated =
          fenced.stream()
              .filter(file -> !file.hasOlderForm())
              .map(
                  it -> new FileRow(it.toString(), new Blob(it.hash(), unnamed.get(it)), List.of()))
              .toList();
      if (!dated.isEmpty()) {
        views.requireStore(strays.storeId());
        catalog.execute(new SetAside(dated));
        orphans.through(fenced);
      }
      unnamed.clear();
    }
  }
}
