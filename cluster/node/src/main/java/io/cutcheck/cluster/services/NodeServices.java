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
import io.cutcheck.cluster.upload.LogComparer;
import io.cutcheck.cluster.upload.UploadCompressor;
import io.cutcheck.cluster.upload.UploadInspector;
import io.cutcheck.cluster.upload.UploadIntake;
import io.cutcheck.cluster.upload.UploadPipeline;
import io.cutcheck.cluster.upload.UploadRecorder;
import io.cutcheck.cluster.upload.ValidationWaits;
import io.cutcheck.trace.Limits;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.List;
import java.util.stream.Stream;

/** The parts of a node that take uploads, check runs and answer reads. */
public record NodeServices(
    JobServices jobs,
    UploadIntake uploads,
    LogComparer comparer,
    ReportReader reports,
    OnDemandViews views) {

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
    Limits limits = settings.limits();
    var nodes =
        new LargerNodes(
            catalog,
            peers,
            limits.withMemoryBytes(Math.min(limits.memoryBytes(), scheduler.memoryBytes())));
    var pipeline =
        new UploadPipeline(
            new UploadInspector(nodes),
            new UploadCompressor(store.scratch(), scheduler),
            new LogComparer(catalog, scheduler, jobs.loader(), nodes),
            new UploadRecorder(catalog, store, nodes.own(), tasks),
            new ValidationWaits(catalog, jobs.queue(), clock));
    var onDemand = new OnDemandWork(scheduler, jobs.loader(), jobs.options(), clock);
    var proofs = new ProofService(jobs.suites(), jobs.verdicts(), onDemand);
    return new NodeServices(
        jobs,
        new UploadIntake(
            pipeline, () -> jobs.dispatcher().waitingSmallCost() > 0, jobs.stages(), metrics),
        pipeline.comparer(),
        new ReportReader(catalog, jobs, proofs),
        new OnDemandViews(onDemand));
  }

  /** Starts on this node's jobs. It can read files by now. */
  public void start(BackgroundTasks tasks) {
    uploads().larger().announceOnceFounded(tasks);
    jobs.start();
  }

  /** The calls of other nodes that these parts answer. */
  public List<PeerEndpoint> endpoints() {
    return Stream.concat(jobs.endpoints().stream(), Stream.of(comparer.endpoint())).toList();
  }
}
