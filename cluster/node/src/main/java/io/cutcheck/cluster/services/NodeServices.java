package io.cutcheck.cluster.services;

import io.cutcheck.cluster.catalog.Catalog;
import io.cutcheck.cluster.checking.JobServices;
import io.cutcheck.cluster.common.BackgroundTasks;
import io.cutcheck.cluster.common.Clock;
import io.cutcheck.cluster.jobs.CheckingSettings;
import io.cutcheck.cluster.peer.LeaderRoute;
import io.cutcheck.cluster.peer.PeerEndpoint;
import io.cutcheck.cluster.peer.Peers;
import io.cutcheck.cluster.reports.OnDemandViews;
import io.cutcheck.cluster.reports.OnDemandWork;
import io.cutcheck.cluster.reports.ProofService;
import io.cutcheck.cluster.reports.ReportReader;
import io.cutcheck.cluster.scheduling.Processor;
import io.cutcheck.cluster.scheduling.Scheduler;
import io.cutcheck.cluster.search.SearchSettings;
import io.cutcheck.cluster.store.RunStore;
import io.cutcheck.cluster.upload.LargerNodes;
import io.cutcheck.cluster.upload.PackPipeline;
import io.cutcheck.cluster.upload.PackValidator;
import io.cutcheck.cluster.upload.UploadAdmission;
import io.cutcheck.cluster.upload.UploadCompressor;
import io.cutcheck.cluster.upload.UploadForwarder.Offer;
import io.cutcheck.cluster.upload.UploadIntake;
import io.cutcheck.cluster.upload.UploadPipeline;
import io.cutcheck.cluster.upload.UploadRecorder;
import io.cutcheck.cluster.upload.UploadRouter;
import io.cutcheck.cluster.upload.UploadValidator;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.List;
import java.util.stream.Stream;

/** The parts of a node that take uploads, check runs and answer reads. */
public record NodeServices(
    JobServices jobs, UploadIntake intake, ReportReader reports, OnDemandViews views) {
  private static final int MOST_BYTES = 2 << 20;

  public static NodeServices create(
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
    var jobs =
        JobServices.create(
            settings, search, processor, catalog, peers, route, store, metrics, tasks);
    Scheduler scheduler = jobs.scheduler();
    var validator = new UploadValidator(scheduler, jobs.loader(), settings.limits(), jobs.stages());
    var pipeline =
        new UploadPipeline(
            validator,
            new UploadCompressor(store.scratch(), scheduler),
            new UploadRecorder(catalog, peers, store, clock),
            jobs.dispatcher(),
            jobs.stages());
    var admission =
        new UploadAdmission(
            peers,
            store.scratch(),
            scheduler,
            jobs.dispatcher(),
            validator,
            jobs.warmUp()::isDone,
            clock);
    var router = new UploadRouter(catalog, peers, store, admission, pipeline, metrics, tasks);
    var packs =
        new PackPipeline(
            new PackValidator(scheduler, validator),
            pipeline.recorder(),
            jobs.dispatcher(),
            jobs.stages(),
            tasks);
    var onDemand = new OnDemandWork(scheduler, jobs.loader(), jobs.options(), clock);
    var proofs = new ProofService(jobs.suites(), jobs.verdicts(), onDemand);
    return new NodeServices(
        jobs,
        new UploadIntake(router, packs, peers, tasks),
        new ReportReader(catalog, jobs, proofs),
        new OnDemandViews(onDemand));
  }

  public UploadRouter uploads() {
    return intake.router();
  }

  /** Starts on this node's jobs. It can read files by now. */
  public void start(BackgroundTasks tasks) {
    uploads().larger().announceOnceFounded(tasks);
    jobs.start();
  }

  /** The calls of other nodes that these parts answer. */
  public List<PeerEndpoint> endpoints() {
    Stream<PeerEndpoint> own =
        Stream.of(
            intake.endpoint(),
            PeerEndpoint.get(LargerNodes.PATH, _ -> uploads().larger().own()),
            PeerEndpoint.get("/peer/backlog", _ -> uploads().admission().backlog()),
            PeerEndpoint.post(
                "/peer/uploads",
                call -> uploads().accept(call.json(Offer.class, MOST_BYTES), call::clientHasGone)),
            PeerEndpoint.get(
                "/peer/uploads/{upload}",
                call -> uploads().forwarder().offered(call.name("upload"))));
    return Stream.concat(own, jobs.endpoints().stream()).toList();
  }
}
