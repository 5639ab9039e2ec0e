package io.cutcheck.cluster.store.repair;

import io.cutcheck.cluster.catalog.Catalog;
import io.cutcheck.cluster.catalog.file.FileRow;
import io.cutcheck.cluster.catalog.file.FileTable;
import io.cutcheck.cluster.catalog.file.StoredFile;
import io.cutcheck.cluster.catalog.repair.RecoverFile;
import io.cutcheck.cluster.catalog.run.LostLogs;
import io.cutcheck.cluster.common.BackgroundTasks;
import io.cutcheck.cluster.peer.PeerEndpoint;
import io.cutcheck.cluster.store.Fence;
import io.cutcheck.cluster.store.FileName;
import io.cutcheck.cluster.store.FilePage;
import io.cutcheck.cluster.store.Pack;
import io.cutcheck.cluster.store.StoreViewReader;
import io.cutcheck.cluster.store.cleanup.OrphanSweep;
import io.cutcheck.cluster.store.cleanup.PackSearch;
import io.cutcheck.cluster.store.cleanup.Remover;
import io.cutcheck.cluster.store.cleanup.UnreferencedFiles;
import io.cutcheck.cluster.store.disk.LocalReplicas;
import io.cutcheck.cluster.store.disk.RunFolders;
import io.cutcheck.cluster.store.disk.SetAsideFolder.Aside;
import io.cutcheck.cluster.store.replication.HoldRequest;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Holds the disk against the catalog, and sets the {@link UnreferencedFiles} aside, under the same
 * fence as a removal. They are deleted a retention time later. Those of versions before 3.0 never
 * are, since no history tells whether they were acknowledged. A copy of a file that the catalog has
 * on other nodes is no stray, but one of the {@link SpareCopies}.
 */
public final class DiskSweeper {
  static final String SPARES = "/peer/spare-copies";

  private static final Logger LOG = LoggerFactory.getLogger(DiskSweeper.class);
  private static final Duration SHORTEST_REST = Duration.ofSeconds(15);
  private static final Duration REST_A_RUN = Duration.ofMillis(50);
  private static final int MOST_REMEMBERED = 100_000;

  private final Catalog catalog;
  private final StoreViewReader views;
  private final Fence fence;
  private final Remover remover;
  private final SpareCopies spares;
  private final LocalReplicas disk;
  private final BackgroundTasks tasks;
  private final PackSearch search;
  private final OrphanSweep orphans;

  /** Copies of lost files that need not be read again while they lie aside. */
  private final Set<FileName> unsound = new HashSet<>();

  /** Stray packs whose folders' recorded files have been confirmed. */
  private final Set<FileName> superseded = new HashSet<>();

  private volatile int runsSetAside;
  private volatile boolean mayHaveSpare = true;
  private boolean keptSpare;

  public DiskSweeper(
      Catalog catalog, Fence fence, Remover remover, SpareCopies spares, BackgroundTasks tasks) {
    this.catalog = catalog;
    this.views = remover.views();
    this.fence = fence;
    this.remover = remover;
    this.spares = spares;
    this.disk = spares.holders().disk();
    this.tasks = tasks;
    search = new PackSearch(catalog, disk.setAside()::read);
    orphans =
        new OrphanSweep(
            catalog, remover.holder(), disk.setAside()::read, disk.setAside()::putBeside);
  }

  /** A large disk is swept less often, so the catalog's load is about the same at any size. */
  public void start(Duration longestRest) {
    disk.formerIds().start(views.peers(), tasks);
    tasks.repeat(
        "sweep",
        Duration.ofSeconds(1),
        () -> {
          if (disk.mark().isMade()) {
            keptSpare = false;
            sweep();
            Duration rest =
                views
                    .peers()
                    .slowPace(SHORTEST_REST)
                    .plus(REST_A_RUN.multipliedBy(keptSpare ? 0 : disk.folders().runs()));
            tasks.clock().sleep(Collections.min(List.of(rest, longestRest)));
          }
        });
  }

  /**
   * Answers false once a sweep has left no copy of a file whose row names only other nodes, nor a
   * pack that may stand in for one.
   */
  public PeerEndpoint endpoint() {
    return PeerEndpoint.get(SPARES, _ -> mayHaveSpare);
  }

  public int runsSetAside() {
    return runsSetAside;
  }

  private void sweep() throws IOException, InterruptedException {
    var page = new LinkedHashSet<FileName>();
    var unfenced = new LinkedHashSet<FileName>();
    RunFolders.Visitor paging =
        files -> {
          page.addAll(files);
          if (page.size() >= UnreferencedFiles.PAGE) {
            judge(List.copyOf(page), unfenced);
            page.clear();
          }
        };
    disk.folders().forEachRun(paging);
    for (String run : disk.setAside().runs()) {
      paging.visit(disk.setAside().of(run).stream().map(Aside::file).toList());
    }
    judge(List.copyOf(page), unfenced);
    runsSetAside = disk.setAside().count();
    mayHaveSpare = keptSpare;
    if (!unfenced.isEmpty()) {
      // Most of them are just being written, and are named by then.
      tasks.clock().sleep(Fence.LAG.multipliedBy(2));
      var left = new LinkedHashSet<FileName>();
      judge(List.copyOf(unfenced), left);
      if (fence.raiseAbove(left.stream().mapToLong(disk::stamp).min().orElse(Long.MAX_VALUE))) {
        judge(List.copyOf(left), left);
      }
      runsSetAside = disk.setAside().count();
      mayHaveSpare = keptSpare;
    }
    disk.folders().recount();
  }

  /** Notes those that are kept only because a command could still name them. */
  private void judge(List<FileName> files, Set<FileName> unfenced)
      throws IOException, InterruptedException {
    for (int from = 0; from < files.size(); from += UnreferencedFiles.PAGE) {
      List<FileName> page =
          List.copyOf(files.subList(from, Math.min(files.size(), from + UnreferencedFiles.PAGE)));
      UnreferencedFiles strays =
          catalog.readRecent(new UnreferencedFiles.Read(remover.holder(), page));
      views.requireStore(strays.storeId());
      var waiting = new ArrayList<FileName>();
      for (FileRow row : strays.spare()) {
        FileName file = FileName.parse(row.name());
        if (!remover.remove(file, row, strays.storeId(), strays.fence())) {
          keptSpare = true;
          waiting.add(file);
        }
      }
      var unknown = new ArrayList<>(strays.files());
      for (FileRow row : strays.missed()) {
        if (recovers(row)) {
          unknown.remove(FileName.parse(row.name()));
        }
      }
      search.through(unknown);
      for (FileName file : unknown) {
        keptSpare |= isNeededAsSuccessor(file);
      }
      for (FileName file : unknown) {
        boolean waits =
            disk.uncheckedPart(file).isPresent()
                ? !putAside(file, strays)
                : isDue(file, strays)
                    && !remover.remove(file, null, strays.storeId(), strays.fence());
        if (waits) {
          waiting.add(file);
        }
      }
      orphans.through(unknown.stream().filter(file -> !waiting.contains(file)).toList());
      waiting.stream()
          .filter(file -> disk.stamp(file) >= strays.fence())
          .limit(MOST_REMEMBERED - unfenced.size())
          .forEach(unfenced::add);
    }
  }

  /** A disk that was given up may have returned with the logs of a run that counts as lost. */
  private boolean recovers(FileRow row) throws IOException, InterruptedException {
    FileName file = FileName.parse(row.name());
    if (unsound.contains(file) && disk.uncheckedPart(file).isEmpty()) {
      return false;
    }
    try (var _ = disk.stamps().use(file, 0)) {
      if (!disk.confirm(file, row.blob(), true)) {
        if (!disk.isInDoubt(file) && unsound.size() < MOST_REMEMBERED) {
          unsound.add(file);
        }
        return false;
      }
    } catch (IOException e) {
      LOG.debug("can't read {} now", file, e);
      return false;
    }
    unsound.remove(file);
    long stamp = views.recent(null).stamp();
    spares.holders().serve(HoldRequest.of(List.of(row), stamp, List.of(), HoldRequest.Mode.REPAIR));
    catalog.execute(
        new RecoverFile(new StoredFile(row.name(), row.blob(), List.of(remover.holder()), stamp)));
    LOG.info("{} counted as lost, and is back", file);
    spares.repairs().lacking(file, Duration.ZERO);
    return true;
  }

  private boolean putAside(FileName file, UnreferencedFiles strays) {
    try {
      if (disk.putAside(file, strays.fence(), strays.clock())) {
        LOG.info("the catalog does not know {}; it is set aside", file);
        return true;
      }
    } catch (IOException e) {
      LOG.warn("can't set {} aside: {}", file, e.toString());
    }
    return false;
  }

  private boolean isDue(FileName file, UnreferencedFiles strays)
      throws IOException, InterruptedException {
    List<Aside> copies = disk.setAside().of(file);
    return strays.retention() != null
        && !file.hasOlderForm()
        && !copies.isEmpty()
        && copies.stream()
            .allMatch(it -> strays.clock() - it.since() > strays.retention().toMillis())
        && !mayBeSuccessor(file)
        && !catalog.readRecent(new LostLogs.MayBeIn(file.toString()));
  }

  /**
   * Once settled for a pack, that is not asked in every sweep, since it has copies read through.
   */
  private boolean isNeededAsSuccessor(FileName file) throws IOException, InterruptedException {
    if (!Pack.isFolder(file.run()) || superseded.contains(file)) {
      return false;
    }
    boolean isNeeded = mayBeSuccessor(file);
    if (!isNeeded && superseded.size() < MOST_REMEMBERED) {
      superseded.add(file);
    }
    return isNeeded;
  }

  /** A restored catalog may name only the pack that this one has replaced, in the same folder. */
  private boolean mayBeSuccessor(FileName file) throws IOException, InterruptedException {
    if (file.run().startsWith(StoredFile.PACK)) {
      String folder = FileName.RUNS + "/" + file.run() + "/";
      for (FileRow row : catalog.readRecent(new FilePage.Read(FileTable.BUCKET, folder)).files()) {
        if (row.name().startsWith(folder) && !spares.isConfirmed(row)) {
          return true;
        }
      }
    }
    return false;
  }
}
