package io.cutcheck.cluster.store;

import io.cutcheck.cluster.catalog.Catalog;
import io.cutcheck.cluster.common.BackgroundTasks;
import io.cutcheck.cluster.store.SetAsideFolder.Aside;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Holds the disk against the catalog, and sets the {@link Strays} aside, under the same fence as a
 * removal. They are deleted a retention time later. Those of versions before 3.0 never are, since
 * no history tells whether they were acknowledged.
 */
final class DiskSweeper {
  private static final Logger LOG = LoggerFactory.getLogger(DiskSweeper.class);
  private static final Duration SHORTEST_REST = Duration.ofSeconds(15);
  private static final Duration REST_A_RUN = Duration.ofMillis(50);
  private static final int MOST_UNFENCED = 100_000;

  private final Catalog catalog;
  private final ViewReader views;
  private final Fence fence;
  private final String node;
  private final LocalReplicas disk;
  private final BackgroundTasks tasks;
  private volatile int runsSetAside;

  DiskSweeper(
      Catalog catalog,
      ViewReader views,
      Fence fence,
      String node,
      LocalReplicas disk,
      BackgroundTasks tasks) {
    this.catalog = catalog;
    this.views = views;
    this.fence = fence;
    this.node = node;
    this.disk = disk;
    this.tasks = tasks;
  }

  /** A large disk is swept less often, so the catalog's load is about the same at any size. */
  void start(Duration longestRest) {
    tasks.repeat(
        "sweep",
        Duration.ofSeconds(1),
        () -> {
          if (disk.mark().isMade()) {
            sweep();
            Duration rest =
                views
                    .peers()
                    .slowPace(SHORTEST_REST)
                    .plus(REST_A_RUN.multipliedBy(disk.folders().runs()));
            tasks.clock().sleep(Collections.min(List.of(rest, longestRest)));
          }
        });
  }

  int runsSetAside() {
    return runsSetAside;
  }

  private void sweep() throws IOException, InterruptedException {
    var page = new ArrayList<FileName>();
    var unfenced = new ArrayList<FileName>();
    disk.folders()
        .forEachRun(
            files -> {
              page.addAll(files);
              if (page.size() >= Strays.PAGE) {
                putAside(page).stream()
                    .limit(MOST_UNFENCED - unfenced.size())
                    .forEach(unfenced::add);
                page.clear();
              }
            });
    unfenced.addAll(putAside(page));
    expire();
    if (!unfenced.isEmpty()) {
      // Most of them are just being written, and are named by then.
      tasks.clock().sleep(Fence.LAG.multipliedBy(2));
      long stamp = putAside(unfenced).stream().mapToLong(disk::stamp).min().orElse(Long.MAX_VALUE);
      if (fence.raiseAbove(stamp)) {
        putAside(unfenced);
      }
      expire();
    }
    disk.folders().recount();
  }

  /** Returns the strays that a command could still name. */
  private List<FileName> putAside(List<FileName> files) throws IOException {
    var unfenced = new ArrayList<FileName>();
    for (int from = 0; from < files.size(); from += Strays.PAGE) {
      Strays strays = strays(files.subList(from, Math.min(files.size(), from + Strays.PAGE)));
      for (FileName file : strays.files()) {
        if (disk.uncheckedPart(file).isEmpty()) {
          continue; // It has been named, replaced and removed since it was listed.
        }
        try {
          if (disk.putAside(file, strays.fence(), strays.clock())) {
            LOG.info("the catalog does not know {} on this node; it is set aside", file);
          } else {
            unfenced.add(file);
          }
        } catch (IOException e) {
          LOG.warn("can't set {} aside: {}", file, e.toString());
        }
      }
    }
    return unfenced;
  }

  private void expire() throws IOException {
    int left = 0;
    for (String run : disk.setAside().runs()) {
      List<Aside> all = disk.setAside().of(run);
      List<Aside> dated = all.stream().filter(it -> !it.file().hasOlderForm()).toList();
      int deleted = 0;
      for (int from = 0; from < dated.size(); from += Strays.PAGE) {
        deleted += expire(dated.subList(from, Math.min(dated.size(), from + Strays.PAGE)));
      }
      left += deleted < all.size() ? 1 : 0;
    }
    runsSetAside = left;
  }

  private int expire(List<Aside> some) throws IOException {
    Strays strays = strays(some.stream().map(Aside::file).toList());
    int deleted = 0;
    for (Aside aside : some) {
      boolean due =
          strays.retention() != null
              && strays.clock() - aside.since() > strays.retention().toMillis()
              && strays.files().contains(aside.file());
      // Under the lock, since it may just be taken back. Once it is here, its stamp guards nothing.
      if (due
          && disk.stamps()
              .ifBelow(aside.file(), Long.MAX_VALUE, () -> disk.setAside().delete(aside))) {
        deleted++;
      }
    }
    return deleted;
  }

  private Strays strays(List<FileName> files) throws IOException {
    Strays strays = catalog.readRecent(new Strays.Read(node, List.copyOf(files)));
    if (!strays.files().isEmpty()) {
      views.requireStore(strays.storeId());
    }
    return strays;
  }
}
