package io.cutcheck.cluster.store.repair;

import io.cutcheck.cluster.catalog.file.FileRow;
import io.cutcheck.cluster.common.BackgroundTasks;
import io.cutcheck.cluster.peer.Member;
import io.cutcheck.cluster.peer.Peers;
import io.cutcheck.cluster.store.FileName;
import io.cutcheck.cluster.store.FilePage;
import io.cutcheck.cluster.store.ParallelCalls;
import io.cutcheck.cluster.store.StoreViewReader;
import io.cutcheck.cluster.store.scratch.ScratchFolder;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.concurrent.ConcurrentSkipListSet;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Replaces the copies that a starting node's disk may have lost, and takes those for which others
 * had no node, so that once it says it is ready the next machine may be taken down. It goes on only
 * while it finds files in place, or can fetch them. The rest is left to the background.
 */
public final class CatchUp {
  public static final String LACKING = "/peer/lacking";
  public static final int MOST_LACKING = 10_000;

  private static final Logger LOG = LoggerFactory.getLogger(CatchUp.class);
  private static final Duration WITHOUT_PROGRESS = Duration.ofSeconds(15);

  private static final Duration RETRY = Duration.ofMillis(500);
  private static final int FETCHED_AT_ONCE = 8;

  private final RepairScan survey;
  private final StoreMaintenance maintenance;
  private final StoreViewReader views;
  private final ScratchFolder scratch;
  private final BackgroundTasks tasks;
  private final Peers peers;
  private final ConcurrentSkipListSet<FileName> owed = new ConcurrentSkipListSet<>();
  private volatile long progressAtNanos;

  public CatchUp(
      RepairScan survey,
      StoreMaintenance maintenance,
      StoreViewReader views,
      ScratchFolder scratch,
      BackgroundTasks tasks) {
    this.survey = survey;
    this.maintenance = maintenance;
    this.views = views;
    this.scratch = scratch;
    this.tasks = tasks;
    peers = survey.peers();
  }

  public void run() throws IOException, InterruptedException {
    views.current(null);
    progressAtNanos = tasks.clock().nanoTime();
    String after = null;
    do {
      FilePage page = survey.ownPage(after);
      List<FileRow> missing = survey.missingAmong(page);
      if (missing.size() < page.files().size()) {
        progressAtNanos = tasks.clock().nanoTime();
      }
      fetch(missing.stream().map(row -> FileName.parse(row.name())).toList());
      after = page.next();
    } while (after != null && advances() && owed.size() < MOST_LACKING);
    if (!peers.isLarge()) {
      fetch(lackingElsewhere());
    }
    while (!owed.isEmpty() && advances()) {
      tasks.clock().sleep(RETRY);
      fetch(List.copyOf(owed));
    }
    LOG.info("the disk has {} runs", survey.disk().folders().runs());
  }

  private List<FileName> lackingElsewhere() throws IOException {
    var files = new ConcurrentSkipListSet<FileName>();
    List<Member> others = peers.all().stream().filter(node -> !peers.isSelf(node.id())).toList();
    ParallelCalls.forEach(
        tasks,
        others.size(),
        others,
        node -> {
          try {
            files.addAll(List.of(peers.get(node, LACKING, FileName[].class, Peers.POLL_TIMEOUT)));
          } catch (IOException e) {
            LOG.debug("{} will send its files later", node.id(), e);
          }
        });
    return new ArrayList<>(files);
  }

  private void fetch(List<FileName> files) throws IOException {
    for (int from = 0; from < files.size() && advances(); from += FilePage.SIZE) {
      List<FileName> page = files.subList(from, Math.min(files.size(), from + FilePage.SIZE));
      ParallelCalls.forEach(
          tasks,
          FETCHED_AT_ONCE,
          RepairGroups.among(stillOwed(page), peers),
          rows -> {
            if (advances()) {
              List<FileName> group = rows.stream().map(row -> FileName.parse(row.name())).toList();
              maintenance.mend(group, ReplicaRepair.Caller.BACKGROUND);
              stillOwed(group);
            }
          });
    }
  }

  /**
   * Notes which are. It fails without the catalog, when no progress says nothing of the sources.
   */
  private List<FileRow> stillOwed(List<FileName> files) throws IOException {
    boolean drains = views.recent(null).drains(peers.self().id());
    long room = scratch.bytesAboveReserve();
    List<FileRow> rows =
        survey.catalog().readRecent(FilePage.ReadNamed.of(files)).stream()
            .filter(row -> !drains && room >= row.blob().bytes() && lacks(row))
            .toList();
    var settled = new HashSet<>(files);
    for (FileRow row : rows) {
      FileName file = FileName.parse(row.name());
      settled.remove(file);
      owed.add(file);
    }
    for (FileName file : settled) {
      if (owed.remove(file) || survey.disk().unchecked(file).isPresent()) {
        progressAtNanos = tasks.clock().nanoTime();
      }
    }
    return rows;
  }

  private boolean lacks(FileRow row) {
    return row.replicas().contains(peers.self().id())
        ? !survey.disk().seemsSound(FileName.parse(row.name()), row.blob())
        : row.replicas().size() < survey.terms().copies();
  }

  private boolean advances() {
    return !tasks.clock().hasElapsed(WITHOUT_PROGRESS, progressAtNanos);
  }
}
