package io.cutcheck.previous.services;

import io.cutcheck.check.CheckOptions;
import io.cutcheck.check.DiskSpill;
import io.cutcheck.previous.catalog.Catalog;
import io.cutcheck.previous.catalog.CheckId;
import io.cutcheck.cluster.common.BackgroundTasks;
import io.cutcheck.cluster.common.Clock;
import io.cutcheck.previous.jobs.CheckpointCensus;
import io.cutcheck.previous.jobs.CheckpointStore;
import io.cutcheck.previous.jobs.JobCanceller;
import io.cutcheck.previous.jobs.JobDispatcher;
import io.cutcheck.previous.jobs.JobExecutor;
import io.cutcheck.previous.jobs.JobStealer;
import io.cutcheck.previous.jobs.JobSubmitter;
import io.cutcheck.previous.jobs.JobTakeover;
import io.cutcheck.previous.jobs.OwnerSelector;
import io.cutcheck.previous.jobs.SuccessorBids;
import io.cutcheck.previous.jobs.SuiteCache;
import io.cutcheck.previous.jobs.TraceLoader;
import io.cutcheck.previous.jobs.VerdictPublisher;
import io.cutcheck.previous.jobs.WarmUp;
import io.cutcheck.cluster.peer.PeerEndpoint;
import io.cutcheck.cluster.peer.Peers;
import io.cutcheck.previous.reports.BatchHistory;
import io.cutcheck.previous.reports.DigestBuilder;
import io.cutcheck.previous.reports.DigestCache;
import io.cutcheck.previous.reports.OnDemandViews;
import io.cutcheck.previous.reports.OnDemandWork;
import io.cutcheck.previous.reports.ProofService;
import io.cutcheck.previous.reports.ReportReader;
import io.cutcheck.previous.scheduling.Processor;
import io.cutcheck.previous.scheduling.Scheduler;
import io.cutcheck.previous.scheduling.StageTimes;
import io.cutcheck.previous.search.SearchService;
import io.cutcheck.previous.search.SearchSettings;
import io.cutcheck.previous.store.RunStore;
import io.cutcheck.previous.upload.UploadAdmission;
import io.cutcheck.previous.upload.UploadCompressor;
import io.cutcheck.previous.upload.UploadForwarder.Offer;
import io.cutcheck.previous.upload.UploadPipeline;
import io.cutcheck.previous.upload.UploadRecorder;
import io.cutcheck.previous.upload.UploadRouter;
import io.cutcheck.previous.upload.UploadValidator;
import io.micrometer.core.instrument.MeterRegistry;
import java.io.Closeable;
import java.util.List;

/** The parts of a node that take uploads, check runs and answer reads. */
public record NodeServices(
    Scheduler scheduler,
    StageTimes stages,
    SuiteCache suites,
    UploadRouter uploads,
    JobSubmitter submitter,
    JobCanceller canceller,
    JobDispatcher dispatcher,
    JobExecutor executor,
    JobTakeover takeover,
    JobStealer stealer,
    CheckpointCensus census,
    WarmUp warmUp,
    SearchService searches,
    ReportReader reports,
    OnDemandViews views,
    DigestBuilder digests,
    DigestCache recentDigests,
    BatchHistory history) {
  private static final int MOST_BYTES = 2 << 20;

  public static NodeServices create(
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
    // Cached traces are softly held: they give way to checks, so they need no share of their own.
    var loader = new TraceLoader(store, settings.memoryBytes() / 7);
    var suites = new SuiteCache(catalog);
    var owners = new OwnerSelector(peers, store::nodesFor, tasks.random());
    var publisher = new VerdictPublisher(catalog, store, metrics);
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
    var dispatcher =
        new JobDispatcher(catalog, peers, scheduler, loader, suites, executor, stages, tasks);
    var submitter = new JobSubmitter(catalog, suites, owners, settings.querySpaceBytes(), clock);
    var validator = new UploadValidator(scheduler, loader, settings.limits(), stages);
    var recorder = new UploadRecorder(catalog, peers, store, validator, submitter, clock);
    var pipeline =
        new UploadPipeline(
            validator,
            new UploadCompressor(store.scratch(), scheduler),
            recorder,
            dispatcher,
            stages);
    var warmUp = new WarmUp(catalog, peers, scheduler, loader, suites, settings.options());
    var admission =
        new UploadAdmission(
            peers, store.scratch(), scheduler, dispatcher, validator, warmUp::isDone, clock);
    var uploads = new UploadRouter(catalog, peers, store, admission, pipeline, metrics, tasks);
    var onDemand = new OnDemandWork(scheduler, loader, options, clock);
    var proofs = new ProofService(suites, publisher, onDemand);
    var digests = new DigestBuilder(catalog, publisher, clock);
    return new NodeServices(
        scheduler,
        stages,
        suites,
        uploads,
        submitter,
        new JobCanceller(catalog, peers, suites),
        dispatcher,
        executor,
        new JobTakeover(catalog, peers, owners, metrics),
        new JobStealer(
            catalog,
            peers,
            tasks,
            () -> dispatcher.jobs() < settings.cores() && admission.isFree(),
            scheduler::hasRoomFor,
            store::nodesFor,
            settings.cores()),
        new CheckpointCensus(catalog, peers, checkpoints, clock),
        warmUp,
        searches,
        new ReportReader(catalog, peers, publisher, suites, executor, proofs, clock),
        new OnDemandViews(onDemand),
        digests,
        new DigestCache(clock),
        new BatchHistory(catalog, digests, clock));
  }

  /** Sees that no job waits for this node until {@link #start}. */
  public void standBy(BackgroundTasks tasks) {
    takeover.passOnJobsUntil(dispatcher::hasStarted, tasks);
  }

  /** Starts on this node's queue. Closing the result ends the watch on it. */
  public Closeable start(BackgroundTasks tasks) {
    takeover.start(tasks);
    stealer.start();
    census.start(tasks);
    return dispatcher.start();
  }

  /** The calls of other nodes that these parts answer. */
  public List<PeerEndpoint> endpoints() {
    return List.of(
        PeerEndpoint.get(SuccessorBids.PATH, _ -> uploads.admission().backlogWithOneMoreRun()),
        PeerEndpoint.get("/peer/backlog", _ -> uploads.admission().backlog()),
        PeerEndpoint.post(
            "/peer/uploads",
            call -> uploads.accept(call.json(Offer.class, MOST_BYTES), call::clientHasGone)),
        PeerEndpoint.get(
            "/peer/uploads/{upload}", call -> uploads.forwarder().offered(call.name("upload"))),
        PeerEndpoint.post(
            "/peer/progress", call -> reports.progressHere(call.json(CheckId.class, MOST_BYTES))),
        PeerEndpoint.post(
            JobStealer.ACTIVITY_PATH,
            call -> executor.activities(List.of(call.json(CheckId[].class, MOST_BYTES)))),
        PeerEndpoint.post(
            JobCanceller.REVIEW_PATH,
            _ -> {
              dispatcher.review();
              return null;
            }));
  }
}
