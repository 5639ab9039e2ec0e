package io.cutcheck.cluster.worker;

import io.cutcheck.check.CheckOptions;
import io.cutcheck.check.DiskSpill;
import io.cutcheck.cluster.common.BackgroundTasks;
import io.cutcheck.cluster.common.Clock;
import io.cutcheck.cluster.jobs.JobDispatcher;
import io.cutcheck.cluster.jobs.JobExecutor;
import io.cutcheck.cluster.jobs.SuiteCache;
import io.cutcheck.cluster.jobs.TraceLoader;
import io.cutcheck.cluster.queue.Capacity;
import io.cutcheck.cluster.queue.LeaseLoop;
import io.cutcheck.cluster.scheduling.PaceGauge;
import io.cutcheck.cluster.scheduling.Processor;
import io.cutcheck.cluster.scheduling.Scheduler;
import io.cutcheck.cluster.scheduling.StageTimes;
import io.cutcheck.cluster.search.RelayedHelpers;
import io.cutcheck.cluster.search.SearchService;
import io.cutcheck.cluster.store.scratch.ScratchFolder;
import io.cutcheck.trace.ZstdLibrary;
import io.micrometer.core.instrument.composite.CompositeMeterRegistry;
import java.io.IOException;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.function.BooleanSupplier;

/** Puts a worker's parts together. */
public final class Worker implements AutoCloseable {
  private static final int PERIODS_A_SAVE = 10;
  private static final Duration SWEEP_EVERY = Duration.ofMillis(500);
  private static final Duration POLL = Duration.ofMillis(100);

  /** Together within the 30 s that service managers commonly allow. */
  private static final Duration TO_FINISH = Duration.ofSeconds(22);

  private static final Duration TO_PUBLISH = Duration.ofSeconds(3);
  private static final Duration TO_BE_HEARD = Duration.ofSeconds(1);

  private final BackgroundTasks tasks = new BackgroundTasks();
  private final Clock clock = tasks.clock();
  private final RemoteQueue queue;
  private final JobExecutor executor;
  private final JobDispatcher dispatcher;
  private final LeaseLoop leases;

  /** It takes jobs at once. */
  public Worker(WorkerSettings settings) throws IOException {
    var scratch = new ScratchFolder(settings.scratch(), -1, clock);
    ZstdLibrary.load(settings.scratch());
    var nodes = new NodeLink(settings, tasks);
    var passes = new Passes(clock);
    var logs = new FetchedLogs(nodes, passes, settings, scratch, tasks);
    var catalog = new RemoteCatalog(nodes, passes);
    var results = new RemoteResults(nodes, passes);
    var metrics = new CompositeMeterRegistry();
    long memory = settings.memoryBytes();
    var scheduler = new Scheduler(settings.cores(), memory, Processor.DEDICATED, clock);
    var loader = new TraceLoader(logs, memory, Runtime.getRuntime().maxMemory());
    CheckOptions options =
        settings
            .options()
            .withSpill(DiskSpill.in(scratch.folder()).leaving(scratch.reserveBytes()));
    var places =
        new SearchService.Places(
            RelayedHelpers.through(() -> new RemoteHost(nodes, passes, null), tasks),
            help -> new RemoteHost(nodes, passes, help.host()));
    var searches =
        new SearchService(settings.search(), options, results, scheduler, loader, places, tasks);
    executor =
        new JobExecutor(
            catalog, results, searches::optionsFor, memory, this::saveEvery, metrics, tasks);
    dispatcher =
        new JobDispatcher(
            catalog,
            scheduler,
            loader,
            new SuiteCache(catalog),
            executor,
            new StageTimes(metrics, clock),
            tasks);
    queue = new RemoteQueue(nodes, passes, logs, clock);
    leases =
        new LeaseLoop(
            WorkApi.NAME_PREFIX + settings.name(),
            queue,
            dispatcher,
            searches,
            new PaceGauge(scheduler, logs::timeExcused, clock)::isSlow,
            tasks);
    var capacity = Optional.of(new Capacity(Capacity.Kind.WORKER, settings.cores(), memory, false));
    leases.start(() -> capacity);
    tasks.repeat(
        "letting go of ended jobs",
        SWEEP_EVERY,
        () -> {
          passes.retain(job -> dispatcher.holds(job) || searches.helpsWith(job));
          logs.sweep();
        });
  }

  private Duration saveEvery() {
    return leases.period().multipliedBy(PERIODS_A_SAVE);
  }

  public boolean isInTouch() {
    return !leases.hasLostTouch();
  }

  /** Waits until every node has refused this worker, and returns why. */
  public String awaitRefusal() throws InterruptedException {
    try {
      return queue.refusal().get();
    } catch (ExecutionException e) {
      throw new IllegalStateException(e);
    }
  }

  /**
   * Gives back the jobs that wait, and finishes the first checks that it has begun. Other jobs
   * publish the verdicts that they have.
   */
  public void handOver() throws InterruptedException {
    dispatcher.stop();
    await(TO_FINISH, () -> dispatcher.isAtFirstCheck() && isInTouch() && !queue.refusal().isDone());
    executor.stopAll();
    await(TO_PUBLISH, dispatcher::hasAnyUnderWay);
    leases.awaitHeard(TO_BE_HEARD);
  }

  private void await(Duration limit, BooleanSupplier goesOn) throws InterruptedException {
    for (long start = clock.nanoTime();
        goesOn.getAsBoolean() && !clock.hasElapsed(limit, start); ) {
      clock.sleep(POLL);
    }
  }

  @Override
  public void close() {
    tasks.close();
  }
}
