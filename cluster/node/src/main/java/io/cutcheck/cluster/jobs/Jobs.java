package io.cutcheck.cluster.jobs;

import io.cutcheck.check.CheckOptions;
import io.cutcheck.cluster.catalog.Catalog;
import io.cutcheck.cluster.common.BackgroundTasks;
import io.cutcheck.cluster.peer.Peers;
import io.cutcheck.cluster.store.ReplicatedStore;
import io.cutcheck.trace.Limits;
import io.micrometer.core.instrument.MeterRegistry;
import java.io.Closeable;
import java.util.List;

/** This node's share of the checking, put together. */
public final class Jobs {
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
  private final Loader loader;
  private final Questions questions;
  private final Engine engine;
  private final Attempts attempts;
  private final Runner runner;
  private final Takeover takeover;
  private final Intake intake;
  private final Orders orders;
  private final Reports reports;
  private final Views views;
  private final Digests digests;
  private final Checkpoints checkpoints;

  public Jobs(
      Settings settings,
      Catalog catalog,
      Peers peers,
      ReplicatedStore store,
      MeterRegistry metrics,
      BackgroundTasks chores) {
    this.chores = chores;
    // Cached traces are softly held: they give way to checks, so they need no share of their own.
    gate = new Gate(settings.cores(), settings.memoryBytes());
    loader = new Loader(gate, store.copies(), settings.memoryBytes() / 7);
    questions = new Questions(catalog);
    engine = new Engine(settings.options());
    var publisher = new Publisher(catalog, store, metrics);
    attempts = new Attempts(catalog, peers, publisher, engine, metrics, chores);
    runner = new Runner(catalog, peers, gate, loader, questions, attempts, chores);
    takeover = new Takeover(catalog, peers, metrics);
    var validator = new Validator(gate, loader, settings.limits());
    var recorder = new Recorder(catalog, peers, store, validator, questions, runner);
    intake = new Intake(catalog, peers, store, gate, validator, recorder, metrics);
    orders = new Orders(catalog, peers, settings.querySpaceBytes());
    reports = new Reports(catalog, peers, publisher, questions, attempts, loader, engine);
    views = new Views(loader, engine);
    digests = new Digests(catalog, publisher);
    checkpoints = new Checkpoints(catalog, store);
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

  public Loader loader() {
    return loader;
  }

  public Questions questions() {
    return questions;
  }

  public Engine engine() {
    return engine;
  }

  public Intake intake() {
    return intake;
  }

  public Orders orders() {
    return orders;
  }

  public Reports reports() {
    return reports;
  }

  public Views views() {
    return views;
  }

  public Digests digests() {
    return digests;
  }

  public Checkpoints checkpoints() {
    return checkpoints;
  }
}
