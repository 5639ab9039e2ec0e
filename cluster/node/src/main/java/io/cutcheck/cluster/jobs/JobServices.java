package io.cutcheck.cluster.jobs;

import io.cutcheck.check.CheckOptions;
import io.cutcheck.cluster.catalog.Catalog;
import io.cutcheck.cluster.common.BackgroundTasks;
import io.cutcheck.cluster.peer.Peers;
import io.cutcheck.cluster.store.RunStore;
import io.cutcheck.trace.Limits;
import io.micrometer.core.instrument.MeterRegistry;
import java.io.Closeable;
import java.util.List;

/** This node's share of the checking, put together. */
public final class JobServices {
  /**
   * @param memoryBytes the heap that checks may use between them; a seventh of it caches traces
   * @param querySpaceBytes how much of a keeper's heap all ad-hoc queries may take
   * @param limits how large an uploaded run may be
   */
  public record Settings(
      int cores, long memoryBytes, long querySpaceBytes, Limits limits, CheckOptions options) {
    public Settings {
      if (cores < 1 || memoryBytes < 1) {
        throw new IllegalArgumentException("a node needs a core and some memory");
      }
    }
  }

  private final BackgroundTasks chores;
  private final Gate gate;
  private final TraceLoader loader;
  private final SuiteCache questions;
  private final Engine engine;
  private final JobExecutor attempts;
  private final JobDispatcher runner;
  private final JobTakeover takeover;
  private final UploadRouter intake;
  private final JobSubmitter orders;
  private final ReportReader reports;
  private final OnDemandViews views;
  private final DigestBuilder digests;
  private final CheckpointStore checkpoints;

  public JobServices(
      Settings settings,
      Catalog catalog,
      Peers peers,
      RunStore store,
      MeterRegistry metrics,
      BackgroundTasks chores) {
    this.chores = chores;
    // Cached traces are softly held: they give way to checks, so they need no share of their own.
    gate = new Gate(settings.cores(), settings.memoryBytes());
    loader = new TraceLoader(gate, store, settings.memoryBytes() / 7);
    questions = new SuiteCache(catalog);
    engine = new Engine(settings.options());
    var publisher = new VerdictPublisher(catalog, store, metrics);
    attempts = new JobExecutor(catalog, peers, publisher, engine, metrics, chores);
    runner = new JobDispatcher(catalog, peers, gate, loader, questions, attempts, chores);
    takeover = new JobTakeover(catalog, peers, metrics);
    var validator = new UploadValidator(gate, loader, settings.limits());
    var recorder = new UploadRecorder(catalog, peers, store, validator, questions, runner);
    intake = new UploadRouter(catalog, peers, store, gate, validator, recorder, metrics);
    orders = new JobSubmitter(catalog, peers, settings.querySpaceBytes());
    reports = new ReportReader(catalog, peers, publisher, questions, attempts, loader, engine);
    views = new OnDemandViews(loader, engine);
    digests = new DigestBuilder(catalog, publisher);
    checkpoints = new CheckpointStore(catalog, store);
  }

  /** Starts on this node's queue. Closing the result ends the watch on it. */
  public Closeable start() {
    takeover.start(chores);
    return runner.start();
  }

  /** How many jobs this node has, waiting or running. */
  public int count() {
    return runner.jobs();
  }

  /** The checks that are in a long search here. */
  public List<String> searches() {
    return attempts.searches();
  }

  public Gate gate() {
    return gate;
  }

  public TraceLoader loader() {
    return loader;
  }

  public SuiteCache questions() {
    return questions;
  }

  public Engine engine() {
    return engine;
  }

  public UploadRouter intake() {
    return intake;
  }

  public JobSubmitter orders() {
    return orders;
  }

  public ReportReader reports() {
    return reports;
  }

  public OnDemandViews views() {
    return views;
  }

  public DigestBuilder digests() {
    return digests;
  }

  public CheckpointStore checkpoints() {
    return checkpoints;
  }
}
