package io.cutcheck.cluster.services;

import io.cutcheck.check.CheckOptions;
import io.cutcheck.cluster.catalog.call.Call;
import io.cutcheck.cluster.catalog.lookup.CheckByName;
import io.cutcheck.cluster.catalog.lookup.UploadTargets;
import io.cutcheck.cluster.catalog.run.RunRow;
import io.cutcheck.cluster.catalog.suite.SuiteChoice;
import io.cutcheck.cluster.checking.JobServices;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.cluster.jobs.CheckingSettings;
import io.cutcheck.cluster.peer.LeaderRoute;
import io.cutcheck.cluster.search.SearchSettings;
import io.cutcheck.cluster.simulation.SimulatedNode;
import io.cutcheck.cluster.store.RunStore;
import io.cutcheck.cluster.store.StoreSettings;
import io.cutcheck.cluster.store.scratch.ReceivedUpload;
import io.cutcheck.cluster.upload.ArrivedUpload;
import io.cutcheck.cluster.upload.PackReceipt;
import io.cutcheck.cluster.upload.UploadReceipt;
import io.cutcheck.cluster.upload.UploadRequest;
import io.cutcheck.query.Report;
import io.cutcheck.trace.Limits;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BooleanSupplier;

/** One process of a node in the simulated cluster: all of it but the HTTP server. */
final class SimulatedWorker {
  private static final StoreSettings STORE =
      new StoreSettings(3, Duration.ofDays(14), Duration.ofSeconds(10), 0);

  record Machine(int cores, long memoryBytes, Limits limits) {
    static final Machine USUAL = new Machine(1, 1L << 30);

    Machine(int cores, long memoryBytes) {
      this(cores, memoryBytes, Limits.DEFAULT);
    }
  }

  private final SimulatedNode node;
  private final SimulatedProcessor processor;
  private final RunStore store;
  private final NodeServices services;
  private boolean ready;

  SimulatedWorker(
      SimulatedNode node,
      LeaderRoute route,
      SimulatedProcessor processor,
      Machine machine,
      Path disk,
      long repairBytesASecond)
      throws IOException {
    this.node = node;
    this.processor = processor;
    store =
        RunStore.open(disk, STORE, Optional.empty(), node.catalog(), node.peers(), node.tasks());
    services =
        NodeServices.create(
            new CheckingSettings(
                machine.cores(),
                machine.memoryBytes(),
                0,
                Long.MAX_VALUE,
                machine.limits(),
                CheckOptions.DEFAULT),
            new SearchSettings(Duration.ofSeconds(5), Optional.empty()),
            processor,
            node.catalog(),
            node.peers(),
            route,
            store,
            new SimpleMeterRegistry(),
            node.tasks());
    store.limitRepair(
        repairBytesASecond, jobs().scheduler()::isBusy, jobs().scheduler()::usesAllCores);
    node.serve(store.endpoints());
    node.serve(services.endpoints());
  }

  /** In the order in which a real node does it. */
  void catchUp() throws IOException, InterruptedException {
    node.call(
        () -> {
          store.bind();
          services.uploads().larger().announce();
          store.start();
          services.start(node.tasks());
          store.catchUp();
          jobs().warmUp().start(node.tasks());
          return null;
        });
    ready = true;
  }

  /** As on SIGTERM. */
  void stop() throws IOException, InterruptedException {
    ready = false;
    node.call(
        () -> {
          new Handover(services, node.tasks().clock()).run();
          return null;
        });
    node.leave();
  }

  /** For one of the node's own threads, as a client's PUT is. The suite may be null. */
  Void upload(String run, String suite, byte[] tar, Duration receiving)
      throws IOException, InterruptedException {
    answer(run, suite, tar, receiving, () -> false);
    return null;
  }

  /** The same, with what the client is told. */
  UploadReceipt answer(
      String run, String suite, byte[] tar, Duration receiving, BooleanSupplier clientHasGone)
      throws IOException, InterruptedException {
    boolean early = suite != null; // Its client goes on to wait for the report.

    RunRow found =
        node.catalog()
            .read(new UploadTargets(List.of(run), null, suite, false, Map.of()))
            .places()
            .getFirst()
            .run();
    node.tasks().clock().sleep(processor.copy(receiving));
    var request =
        new UploadRequest(
            Call.at(node.catalog().barrier()),
            run,
            suite == null ? null : SuiteChoice.of(suite),
            null,
            Map.of(),
            node.tasks().random().nextLong(),
            early,
            false);
    try (ReceivedUpload received =
        store.scratch().upload(new ByteArrayInputStream(tar), tar.length)) {
      var upload =
          new ArrivedUpload(request, found, received, null, node.tasks().clock().nanoTime());
      return services.uploads().finish(upload, PackReceipt.LEFT_OUT, clientHasGone);
    }
  }

  /** The same for a client's GET that waits for the final report. */
  Report awaitReport(String run, String suite) throws IOException, InterruptedException {
    return services
        .reports()
        .await(
            node.catalog().read(new CheckByName(run, suite)).orElseThrow(), Duration.ofMinutes(1))
        .filter(Report::isFinal)
        .orElseThrow(() -> new Unavailable(run + " is not final yet"));
  }

  boolean isReady() {
    return ready && node.isRunning();
  }

  SimulatedNode node() {
    return node;
  }

  SimulatedProcessor processor() {
    return processor;
  }

  RunStore store() {
    return store;
  }

  JobServices jobs() {
    return services.jobs();
  }

  NodeServices services() {
    return services;
  }
}
