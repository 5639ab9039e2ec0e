package io.cutcheck.cluster.checking;

import io.cutcheck.check.CheckOptions;
import io.cutcheck.check.DiskSpill;
import io.cutcheck.cluster.catalog.Catalog;
import io.cutcheck.cluster.catalog.check.CheckId;
import io.cutcheck.cluster.common.BackgroundTasks;
import io.cutcheck.cluster.common.Clock;
import io.cutcheck.cluster.jobs.CheckWaits;
import io.cutcheck.cluster.jobs.CheckingSettings;
import io.cutcheck.cluster.jobs.CheckpointStore;
import io.cutcheck.cluster.jobs.JobDispatcher;
import io.cutcheck.cluster.jobs.JobExecutor;
import io.cutcheck.cluster.jobs.JobStealer;
import io.cutcheck.cluster.jobs.JobTakeover;
import io.cutcheck.cluster.jobs.OwnerSelector;
import io.cutcheck.cluster.jobs.ReportWriter;
import io.cutcheck.cluster.jobs.SuiteCache;
import io.cutcheck.cluster.jobs.TraceLoader;
import io.cutcheck.cluster.jobs.VerdictPublisher;
import io.cutcheck.cluster.jobs.WarmUp;
import io.cutcheck.cluster.peer.PeerEndpoint;
import io.cutcheck.cluster.peer.Peers;
import io.cutcheck.cluster.scheduling.Processor;
import io.cutcheck.cluster.scheduling.Scheduler;
import io.cutcheck.cluster.scheduling.StageTimes;
import io.cutcheck.cluster.scheduling.WorkClass;
import io.cutcheck.cluster.search.SearchService;
import io.cutcheck.cluster.search.SearchSettings;
import io.cutcheck.cluster.store.RunStore;
import io.micrometer.core.instrument.MeterRegistry;
import java.io.Closeable;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;

/**
 * The parts of a node that check stored runs, and this module's entry point.
 *
 * @param options how this node checks, with its own folder for what does not fit in memory
 */
public record JobServices(
    Scheduler scheduler,
    StageTimes stages,
    TraceLoader loader,
    SuiteCache suites,
    CheckOptions options,
    JobDispatcher dispatcher,
    JobExecutor executor,
    JobTakeover takeover,
    JobStealer stealer,
    WarmUp warmUp,
    SearchService searches,
    VerdictPublisher verdicts,
    CheckWaits waits,
    BackgroundTasks tasks) {
  private static final int MOST_BYTES = 2 << 20;

  public static JobServices create(
      CheckingSettings settings,
      SearchSettings search,
      Processor processor,
      Catalog catalog,
      Peers peers,
      RunStore store,
      MeterRegistry metrics,
      BackgroundTasks tasks) {
    Clock clock = tasks.clock();
    var scheduler = new Scheduler(settings.cores(), settings.memoryBytes(), processor, clock);
    var stages = new StageTimes(metrics, clock);
    var loader = new TraceLoader(store, settings.memoryBytes(), Runtime.getRuntime().maxMemory());
    var suites = new SuiteCache(catalog);
    var owners = new OwnerSelector(peers, store::nodesFor, tasks.random());
    var dispatcher = new AtomicReference<JobDispatcher>();
    var reports =
        new ReportWriter(
            catalog,
            store,
            tasks,
            () ->
                dispatcher.get().waitingSmallCost() > 0
                    || scheduler.hasNewSmallCheck()
                    || scheduler.waiting(WorkClass.RECHECK) > 0);
    var publisher = new VerdictPublisher(catalog, store, reports, metrics);
    // A node may have no temporary folder that it can write to.
    CheckOptions options =
        settings
            .options()
            .withSpill(
                DiskSpill.in(store.scratch().folder()).leaving(store.scratch().reserveBytes()));
    // Each checkpoint is on three disks, so a disk has about as much at any size of cluster.
    var checkpoints =
        new CheckpointStore(
            catalog,
            store,
            () ->
                Math.min(settings.querySpaceBytes(), 1L << 40)
                    * Math.max(1, peers.workers().size() / 3));
    var searches =
        new SearchService(search, options, catalog, peers, checkpoints, scheduler, loader, tasks);
    var executor =
        new JobExecutor(catalog, peers, publisher, searches::optionsFor, owners, metrics, tasks);
    dispatcher.set(
        new JobDispatcher(catalog, peers, scheduler, loader, suites, executor, stages, tasks));
    return new JobServices(
        scheduler,
        stages,
        loader,
        suites,
        options,
        dispatcher.get(),
        executor,
        new JobTakeover(catalog, peers, owners, metrics),
        new JobStealer(
            catalog, peers, tasks, scheduler::hasRoomFor, store::nodesFor, settings.cores()),
        new WarmUp(catalog, peers, scheduler, loader, suites, settings.options()),
        searches,
        publisher,
        new CheckWaits(catalog, peers, executor, clock),
        tasks);
  }

  /** Sees that no job waits for this node until {@link #start}. */
  public void standBy() {
    takeover.passOnJobsUntil(dispatcher::hasStarted, tasks);
  }

  /**
   * Starts on this node's queue. Closing the result ends the watch on it.
   *
   * @param isFree whether the node is fit for work, and no upload would wait here
   */
  public Closeable start(BooleanSupplier isFree) {
    takeover.start(tasks);
    stealer.start(() -> dispatcher.jobs() < scheduler.cores() && isFree.getAsBoolean());
    return dispatcher.start()::close;
  }

  /** The calls of other nodes that these parts answer. */
  public List<PeerEndpoint> endpoints() {
    return List.of(
        PeerEndpoint.post(
            CheckWaits.PROGRESS_PATH,
            call -> waits.progressHere(call.json(CheckId.class, MOST_BYTES))),
        PeerEndpoint.post(
            JobStealer.ACTIVITY_PATH,
            call -> executor.activities(List.of(call.json(CheckId[].class, MOST_BYTES)))));
  }
}
