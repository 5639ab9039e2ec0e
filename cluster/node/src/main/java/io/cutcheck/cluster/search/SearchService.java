package io.cutcheck.cluster.search;

import io.cutcheck.check.DiskSpill;
import io.cutcheck.cluster.catalog.Catalog;
import io.cutcheck.cluster.catalog.RunEntry;
import io.cutcheck.cluster.common.BackgroundTasks;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.cluster.jobs.Gate;
import io.cutcheck.cluster.jobs.JobServices;
import io.cutcheck.cluster.jobs.TraceLoader;
import io.cutcheck.cluster.jobs.Priority;
import io.cutcheck.cluster.jobs.Worker;
import io.cutcheck.cluster.peer.Peers;
import io.cutcheck.cluster.store.ScratchFolder;
import io.cutcheck.query.Report;
import java.io.IOException;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * This node's share of searching: it owns its jobs' searches, and helps with one other at a time.
 */
public final class SearchService {
  /** The longest unit that a peer may send. */
  public static final int MOST_UNIT_BYTES = ChecksummedUnit.MOST_BYTES;

  private static final Logger LOG = LoggerFactory.getLogger(SearchService.class);
  private static final SearchInvitation.Answer DECLINED = new SearchInvitation.Answer(false, 0);

  private final Catalog catalog;
  private final JobServices jobs;
  private final BackgroundTasks chores;
  private final UnitFailpoints traps;
  private final AtomicReference<HelperSession> shift = new AtomicReference<>();

  /** The last search that could not be rebuilt here, so that it is not tried over and over. */
  private volatile String foreignKey = "";

  public SearchService(
      SearchSettings settings,
      Catalog catalog,
      Peers peers,
      ScratchFolder scratch,
      JobServices jobs,
      BackgroundTasks chores) {
    this.catalog = catalog;
    this.jobs = jobs;
    this.chores = chores;
    this.traps = new UnitFailpoints(settings.traps());
    DiskSpill spill = DiskSpill.in(scratch.folder()).leaving(scratch.reserveBytes());
    jobs.engine()
        .tailorWith(
            (assignment, usual) ->
                usual
                    .withWorkers(task -> new SearchCoordinator(task, assignment, settings, jobs, peers, chores))
                    .withSpill(spill));
  }

  /** Accepts if a core has nothing to do. The owner asks again until this node is ready. */
  public SearchInvitation.Answer invite(SearchInvitation invitation) {
    String key = invitation.key();
    Gate.Load load = jobs.gate().load();
    if (load.idleCores() > 0
        && load.waiting() == 0
        && invitation.engine().equals(Report.ENGINE)
        && !key.equals(foreignKey)) {
      HelperSession fresh = new HelperSession(invitation, jobs.gate(), chores, traps);
      if (shift.compareAndSet(null, fresh)) {
        chores.once("helping with a search", () -> help(invitation, fresh));
      }
    }
    return shiftFor(key).map(HelperSession::answer).orElse(DECLINED);
  }

  public byte[] run(String key, byte[] unit) throws IOException, InterruptedException {
    HelperSession present =
        shiftFor(key).orElseThrow(() -> new Unavailable("this node is not helping with " + key));
    return ChecksummedUnit.wrap(present.run(ChecksummedUnit.unwrap(unit)));
  }

  public void end(String key) {
    shiftFor(key).ifPresent(HelperSession::end);
  }

  private Optional<HelperSession> shiftFor(String key) {
    return Optional.ofNullable(shift.get()).filter(present -> present.key().equals(key));
  }

  private void help(SearchInvitation invitation, HelperSession mine) throws IOException, InterruptedException {
    try {
      RunEntry run = catalog.runs().read(invitation.run());
      if (run.exists() && run.record().trace().equals(invitation.trace())) {
        long memory = TraceLoader.memoryToCheck(run.record());
        Gate.Ticket ticket = jobs.gate().enter(Priority.LONG, memory, 0, Duration.ZERO);
        try (ticket) {
          new Worker().call(Priority.LONG, () -> work(run, mine));
        }
      }
    } finally {
      mine.end();
      shift.set(null);
    }
  }

  private Void work(RunEntry run, HelperSession mine) throws IOException {
    LOG.info("helping with a search of {}", run.name());
    if (!mine.work(jobs.loader().load(run, true))) {
      foreignKey = mine.key();
      LOG.warn("a search of {} is not the same here as on its owner", run.name());
    }
    return null;
  }
}
