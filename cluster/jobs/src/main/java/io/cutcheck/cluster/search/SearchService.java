package io.cutcheck.cluster.search;

import io.cutcheck.check.CheckOptions;
import io.cutcheck.cluster.catalog.Catalog;
import io.cutcheck.cluster.catalog.Query;
import io.cutcheck.cluster.catalog.Rows;
import io.cutcheck.cluster.catalog.run.RunRow;
import io.cutcheck.cluster.catalog.run.RunTable;
import io.cutcheck.cluster.common.BackgroundTasks;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.cluster.jobs.CheckpointStore;
import io.cutcheck.cluster.jobs.QuestionContext;
import io.cutcheck.cluster.jobs.TraceLoader;
import io.cutcheck.cluster.peer.Peers;
import io.cutcheck.cluster.scheduling.Permit;
import io.cutcheck.cluster.scheduling.Scheduler;
import io.cutcheck.cluster.scheduling.WorkClass;
import io.cutcheck.cluster.scheduling.WorkerThread;
import io.cutcheck.query.Report;
import java.io.IOException;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.concurrent.atomic.AtomicReference;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Coordinates the searches of this node's jobs, and helps with one other node's search at a time.
 */
public final class SearchService {
  /** The longest unit that a peer may send. */
  public static final int MOST_UNIT_BYTES = Checksummed.MOST_BYTES;

  private static final Logger LOG = LoggerFactory.getLogger(SearchService.class);
  private static final SearchInvitation.Answer DECLINED = new SearchInvitation.Answer(false, 0);

  /** Empty if no run has the name. */
  public record FindRun(String name) implements Query<Optional<RunRow>> {
    @Override
    public Optional<RunRow> read(Rows rows) {
      return RunTable.RUNS.get(rows, name);
    }
  }

  private final SearchSettings settings;
  private final CheckOptions options;
  private final Catalog catalog;
  private final Peers peers;
  private final CheckpointStore checkpoints;
  private final Scheduler scheduler;
  private final TraceLoader loader;
  private final BackgroundTasks tasks;
  private final AtomicReference<HelperSession> session = new AtomicReference<>();

  /** The last search that could not be rebuilt here, so that it is not tried over and over. */
  private volatile String foreignKey = "";

  public SearchService(
      SearchSettings settings,
      CheckOptions options,
      Catalog catalog,
      Peers peers,
      CheckpointStore checkpoints,
      Scheduler scheduler,
      TraceLoader loader,
      BackgroundTasks tasks) {
    this.settings = settings;
    this.options = options;
    this.catalog = catalog;
    this.peers = peers;
    this.checkpoints = checkpoints;
    this.scheduler = scheduler;
    this.loader = loader;
    this.tasks = tasks;
  }

  /** The options under which a question's search is checkpointed, and spread over idle nodes. */
  public CheckOptions optionsFor(QuestionContext question) {
    return new SearchStarter(
            settings,
            options,
            checkpoints,
            scheduler,
            (units, invitation) -> new HelperRecruiter(peers, tasks, units, invitation),
            tasks)
        .optionsFor(question);
  }

  /** Accepts if a core has nothing to do. The owner asks again until this node is ready. */
  public SearchInvitation.Answer invite(SearchInvitation invitation) {
    String key = invitation.key();
    Scheduler.Load load = scheduler.load();
    if (load.idleCores() > 0
        && load.waiting() == 0
        && invitation.engine().equals(Report.ENGINE)
        && !key.equals(foreignKey)) {
      HelperSession fresh =
          new HelperSession(
              invitation,
              new SpareThreads(scheduler, tasks),
              new UnitFailpoints(settings.failpoints()),
              tasks.clock());
      if (session.compareAndSet(null, fresh)) {
        tasks.once("helping with a search", () -> help(invitation, fresh));
      }
    }
    return sessionFor(key).map(HelperSession::answer).orElse(DECLINED);
  }

  public byte[] run(String key, byte[] unit) throws IOException, InterruptedException {
    HelperSession present =
        sessionFor(key).orElseThrow(() -> new Unavailable("this node is not helping with " + key));
    return Checksummed.wrap(present.run(Checksummed.unwrap(unit)));
  }

  public void end(String key) {
    sessionFor(key).ifPresent(HelperSession::end);
  }

  private Optional<HelperSession> sessionFor(String key) {
    return Optional.ofNullable(session.get()).filter(present -> present.key().equals(key));
  }

  private void help(SearchInvitation invitation, HelperSession mine)
      throws IOException, InterruptedException {
    try {
      RunRow run = catalog.readRecent(new FindRun(invitation.run())).orElse(null);
      if (run != null && !run.isLost() && run.logs().blob().equals(invitation.trace())) {
        if (!loader.fitsWithEase(run.facts())) {
          foreignKey = mine.key();
          return;
        }
        long memory = TraceLoader.memoryToCheck(run);
        try (Permit permit = scheduler.request(WorkClass.SPARE, memory, 0)) {
          if (permit.awaitAdmission(Duration.ZERO)) {
            WorkerThread.call(permit, mine::isOver, () -> work(run, mine));
          }
        } catch (CancellationException e) {
          LOG.debug("help with a search of {} has ended early", run.name());
        } catch (OutOfMemoryError e) {
          foreignKey = mine.key();
          LOG.warn("a search of {} is too large for this node to help with", run.name());
        }
      }
    } finally {
      mine.end();
      session.set(null);
    }
  }

  private Void work(RunRow run, HelperSession mine) throws IOException {
    LOG.info("helping with a search of {}", run.name());
    if (!mine.work(loader.load(run, true), options)) {
      foreignKey = mine.key();
      LOG.warn("a search of {} is not the same here as on its owner", run.name());
    }
    return null;
  }
}
