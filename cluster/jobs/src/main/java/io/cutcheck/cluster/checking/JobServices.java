package io.cutcheck.cluster.checking;

import io.cutcheck.check.CheckOptions;
import io.cutcheck.check.DiskSpill;
import io.cutcheck.cluster.catalog.Catalog;
import io.cutcheck.cluster.common.BackgroundTasks;
import io.cutcheck.cluster.common.Clock;
import io.cutcheck.cluster.jobs.CheckingSettings;
import io.cutcheck.cluster.jobs.CheckpointStore;
import io.cutcheck.cluster.jobs.JobDispatcher;
import io.cutcheck.cluster.jobs.JobExecutor;
import io.cutcheck.cluster.jobs.ReportRoom;
import io.cutcheck.cluster.jobs.ReportWriter;
import io.cutcheck.cluster.jobs.SuiteCache;
import io.cutcheck.cluster.jobs.TraceLoader;
import io.cutcheck.cluster.jobs.VerdictPublisher;
import io.cutcheck.cluster.jobs.WarmUp;
import io.cutcheck.cluster.peer.LeaderRoute;
import io.cutcheck.cluster.peer.PeerEndpoint;
import io.cutcheck.cluster.peer.Peers;
import io.cutcheck.cluster.queue.Capacity;
import io.cutcheck.cluster.queue.CheckWaits;
import io.cutcheck.cluster.queue.LeaseLoop;
import io.cutcheck.cluster.queue.QueueRelay;
import io.cutcheck.cluster.scheduling.PaceGauge;
import io.cutcheck.cluster.scheduling.Processor;
import io.cutcheck.cluster.scheduling.Scheduler;
import io.cutcheck.cluster.scheduling.StageTimes;
import io.cutcheck.cluster.scheduling.WorkClass;
import io.cutcheck.cluster.search.SearchBoard;
import io.cutcheck.cluster.search.SearchService;
import io.cutcheck.cluster.search.SearchSettings;
import io.cutcheck.cluster.store.RunStore;
import io.micrometer.core.instrument.MeterRegistry;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import java.util.stream.Stream;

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
    QueueRelay queue,
    LeaseLoop leases,
    Supplier<Optional<Capacity>> offer,
    WarmUp warmUp,
    SearchBoard board,
    VerdictPublisher verdicts,
    CheckpointStore checkpoints,
    CheckWaits waits,
    ReportRoom room,
    BackgroundTasks tasks) {
  private static final Duration SAVE_EVERY = Duration.ofSeconds(5);

  public static JobServices create(
      CheckingSettings settings,
      SearchSettings search,
      Processor processor,
      Catalog catalog,
      Peers peers,
      LeaderRoute route,
      RunStore store,
      MeterRegistry metrics,
      BackgroundTasks tasks) {
    Clock clock = tasks.clock();
    var scheduler = new Scheduler(settings.cores(), settings.memoryBytes(), processor, clock);
    var stages = new StageTimes(metrics, clock);
    var loader = new TraceLoader(store, settings.memoryBytes(), Runtime.getRuntime().maxMemory());
    var suites = new SuiteCache(catalog);

    var dispatcher = new AtomicReference<JobDispatcher>();
    var room = new ReportRoom(catalog, store, () -> peers.workers().size(), clock);
    var reports =
        new ReportWriter(
            catalog,
            store,
            room,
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
    var board = new SearchBoard(peers, tasks);
    var places = new SearchService.Places(board, help -> board.at(help.host()));
    var searches =
        new SearchService(search, options, checkpoints, scheduler, loader, places, tasks);
    var executor =
        new JobExecutor(
            catalog,
            publisher,
            searches::optionsFor,
            settings.runMemoryBytes(),
            () -> peers.pace(SAVE_EVERY),
            metrics,
            tasks);
    dispatcher.set(new JobDispatcher(catalog, scheduler, loader, suites, executor, stages, tasks));
    var queue = new QueueRelay(catalog, peers, route, scheduler::cost, tasks);
    var warmUp = new WarmUp(catalog, scheduler, loader, suites, settings.options());
    // A node that is no member, as when its disk hangs, would keep jobs that it can't finish.
    Supplier<Optional<Capacity>> offer =
        () ->
            peers
                .find(peers.self().id())
                .map(
                    _ ->
                        new Capacity(
                            peers.leadsEnsemble() ? Capacity.Kind.LEADER : Capacity.Kind.NODE,
                            peers.isWorker() ? settings.cores() : 0,
                            settings.runMemoryBytes(),
                            // A proof or a diagram has no lease, and an upload's job would displace
                            // it.
                            !warmUp.isDone()
                                || dispatcher.get().jobs() == 0 && scheduler.usesAllCores()));
    return new JobServices(
        scheduler,
        stages,
        loader,
        suites,
        options,
        dispatcher.get(),
        executor,
        queue,
        new LeaseLoop(
            peers.self().id(),
            queue,
            dispatcher.get(),
            searches,
            new PaceGauge(scheduler, () -> Duration.ZERO, clock)::isSlow,
            tasks),
        offer,
        warmUp,
        board,
        publisher,
        checkpoints,
        new CheckWaits(catalog, peers, queue, executor, clock),
        room,
        tasks);
  }

  /** Serves the queue, or passes its calls on, but takes no job until {@link #start}. */
  public void standBy() {
    queue.start();
  }

  /** Begins to take jobs. */
  public void start() {
    leases.start(offer);
  }

  /** The calls of other nodes that these parts answer. */
  public List<PeerEndpoint> endpoints() {
    return Stream.concat(queue.endpoints().stream(), Stream.of(board.endpoint())).toList();
  }
}
