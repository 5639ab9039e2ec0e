package io.cutcheck.cluster.search;

import io.cutcheck.check.CheckOptions;
import io.cutcheck.cluster.catalog.run.RunRow;
import io.cutcheck.cluster.common.BackgroundTasks;
import io.cutcheck.cluster.jobs.TraceLoader;
import io.cutcheck.cluster.queue.Grant;
import io.cutcheck.cluster.scheduling.Permit;
import io.cutcheck.cluster.scheduling.Scheduler;
import io.cutcheck.cluster.scheduling.WorkClass;
import io.cutcheck.cluster.scheduling.WorkerThread;
import io.cutcheck.query.Report;
import java.io.IOException;
import java.time.Duration;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.atomic.AtomicReference;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Helps with one other machine's search at a time, on cores that nothing else wants. */
final class SearchAssistant {
  private static final Logger LOG = LoggerFactory.getLogger(SearchAssistant.class);
  private static final Duration WHILE_GETTING_READY = Duration.ofMillis(50);
  private static final Duration RENEW_EVERY = Duration.ofSeconds(1);

  /** One unit runs while the next is on its way. */
  private static final int UNITS_A_CORE = 2;

  private static final int MOST_UNITS = 64;
  private static final int MOST_DECLINED = 16;

  private final SearchSettings settings;
  private final CheckOptions options;
  private final Scheduler scheduler;
  private final TraceLoader loader;
  private final BackgroundTasks tasks;
  private final AtomicReference<Grant.Help> present = new AtomicReference<>();
  private final Deque<String> declined = new ConcurrentLinkedDeque<>();

  SearchAssistant(
      SearchSettings settings,
      CheckOptions options,
      Scheduler scheduler,
      TraceLoader loader,
      BackgroundTasks tasks) {
    this.settings = settings;
    this.options = options;
    this.scheduler = scheduler;
    this.loader = loader;
    this.tasks = tasks;
  }

  Optional<Grant.Help> helping() {
    return Optional.ofNullable(present.get());
  }

  /** The last searches that could not be rebuilt here, so that none is tried over and over. */
  List<String> declined() {
    return List.copyOf(declined);
  }

  /** Accepts if a core has nothing to do. The listener hears when the help begins and ends. */
  void offer(Grant.Help offer, SearchHost host, Runnable listener) {
    Scheduler.Load load = scheduler.load();
    if (load.idleCores() > 0 && load.waiting() == 0 && present.compareAndSet(null, offer)) {
      listener.run();
      tasks.once(
          "helping with a search",
          () -> {
            try {
              join(offer, host);
            } finally {
              present.set(null);
              listener.run();
            }
          });
    }
  }

  private void join(Grant.Help offer, SearchHost host) throws IOException, InterruptedException {
    RunRow run = offer.job().run();
    if (!run.isValidated()) {
      return; // It is offered again.
    }
    SearchInvitation invitation =
        host.send(SearchHost.Message.of(SearchHost.Kind.JOIN, offer.search(), offer.job().id()))
            .invitation();
    if (invitation == null
        || !invitation.engine().equals(Report.ENGINE)
        || run.isLost()
        || !run.logs().blob().equals(invitation.trace())
        || !loader.fitsWithEase(run.facts())) {
      decline(offer);
      return;
    }
    var session =
        new HelperSession(
            invitation,
            new SpareThreads(scheduler, tasks),
            new UnitFailpoints(settings.failpoints()),
            tasks.clock());
    try (Permit permit = scheduler.request(WorkClass.SPARE, TraceLoader.memoryToCheck(run), 0)) {
      if (permit.awaitAdmission(Duration.ZERO)) {
        tasks.once("fetching a search's units", () -> new UnitFetcher(offer, host, session).run());
        WorkerThread.callAsHelper(permit, session::isOver, () -> work(offer, session));
      }
    } catch (CancellationException e) {
      LOG.debug("help with a search of {} has ended early", run.name());
    } catch (OutOfMemoryError e) {
      decline(offer);
      LOG.warn("a search of {} is too large for this machine to help with", run.name());
    } finally {
      session.end();
    }
  }

  private Void work(Grant.Help offer, HelperSession session) throws IOException {
    RunRow run = offer.job().run();
    LOG.info("helping with a search of {}", run.name());
    if (!session.work(loader.load(run, true), options)) {
      decline(offer);
      LOG.warn("a search of {} is not the same here as on its owner", run.name());
    }
    return null;
  }

  private void decline(Grant.Help offer) {
    declined.addLast(offer.search());
    if (declined.size() > MOST_DECLINED) {
      declined.pollFirst();
    }
  }

  /** Supplies one session with units. Any failure ends that, and its units come due again. */
  private final class UnitFetcher {
    private final Grant.Help offer;
    private final SearchHost host;
    private final HelperSession session;
    private final long helper = tasks.random().nextLong();

    UnitFetcher(Grant.Help offer, SearchHost host, HelperSession session) {
      this.offer = offer;
      this.host = host;
      this.session = session;
    }

    void run() throws IOException, InterruptedException {
      try {
        long renewedAt = tasks.clock().nanoTime();
        for (boolean fetching = false;
            !session.isOver();
            tasks.clock().sleep(WHILE_GETTING_READY)) {
          if (!fetching && session.cores() > 0) {
            fetching = true;
            for (int unit = 0;
                unit < Math.min(MOST_UNITS, UNITS_A_CORE * session.cores());
                unit++) {
              tasks.once("a search's unit", this::fetchAll);
            }
          }
          if (tasks.clock().hasElapsed(RENEW_EVERY, renewedAt)) {
            send(SearchHost.Kind.JOIN, 0, null);
            renewedAt = tasks.clock().nanoTime();
          }
        }
      } finally {
        session.end();
      }
    }

    private void fetchAll() throws InterruptedException {
      try {
        SearchHost.Reply next = send(SearchHost.Kind.NEXT, 0, null);
        while (!session.isOver()) {
          byte[] outcome =
              next.bytes() == null
                  ? null
                  : Checksummed.wrap(session.run(Checksummed.unwrap(next.bytes())));
          next = send(SearchHost.Kind.NEXT, next.unit(), outcome);
        }
      } catch (IOException e) {
        if (!session.isOver()) {
          LOG.info("help with a search of {} ends: {}", offer.job().run().name(), e.getMessage());
        }
      } finally {
        session.end();
      }
    }

    private SearchHost.Reply send(SearchHost.Kind kind, long unit, byte[] outcome)
        throws IOException, InterruptedException {
      SearchHost.Reply reply =
          host.send(
              new SearchHost.Message(
                  kind,
                  offer.search(),
                  offer.job().id(),
                  null,
                  helper,
                  session.cores(),
                  unit,
                  outcome));
      if (reply.host() == null) {
        session.end();
      }
      session.noteHeard();
      return reply;
    }
  }
}
