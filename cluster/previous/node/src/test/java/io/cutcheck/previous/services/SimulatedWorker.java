package io.cutcheck.previous.services;

import io.cutcheck.check.CheckOptions;
import io.cutcheck.previous.catalog.CallArrival;
import io.cutcheck.previous.catalog.CheckId;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.previous.search.SearchSettings;
import io.cutcheck.previous.simulation.SimulatedNode;
import io.cutcheck.previous.store.ReceivedUpload;
import io.cutcheck.previous.store.ReplicatedStore;
import io.cutcheck.previous.store.StoreSettings;
import io.cutcheck.previous.upload.StateOnArrival;
import io.cutcheck.previous.upload.UploadReceipt;
import io.cutcheck.previous.upload.UploadRequest;
import io.cutcheck.query.Report;
import io.cutcheck.trace.Limits;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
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
  private final ReplicatedStore store;
  private final NodeServices services;
  private boolean ready;

  SimulatedWorker(
      SimulatedNode node,
      SimulatedProcessor processor,
      Machine machine,
      Path disk,
      long repairBytesASecond)
      throws IOException {
    this.node = node;
    this.processor = processor;
    store = new ReplicatedStore(disk, STORE, node.catalog(), node.peers(), node.tasks());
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
            store,
            new SimpleMeterRegistry(),
            node.tasks());
    store.limitRepair(
        repairBytesASecond, services.scheduler()::isBusy, services.scheduler()::usesAllCores);
    node.serve(store.endpoints());
    node.serve(services.endpoints());
  }

  /** In the order in which a real node does it. */
  void catchUp() throws IOException, InterruptedException {
    node.call(
        () -> {
          node.catalog().open();
          node.catalog().queues().open(node.id());
          store.bind();
          services.uploads().larger().announce();
          store.start();
          services.start(node.tasks());
          store.catchUp();
          services.warmUp().start(node.tasks());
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
    node.catalog().catchUp();
    CallArrival arrival = node.catalog().marks().arrival(node.tasks().random().nextLong());
    var found = StateOnArrival.read(node.catalog(), run, suite, arrival);
    node.tasks().clock().sleep(processor.copy(receiving));
    long nonce = arrival.nonce();
    try (ReceivedUpload received =
        store.scratch().upload(new ByteArrayInputStream(tar), tar.length)) {
      return services
          .uploads()
          .accept(
              new UploadRequest(run, suite, null, Map.of(), nonce, found, null),
              received,
              clientHasGone,
              false);
    }
  }

  /** The same for a client's GET that waits for the final report. */
  Report awaitReport(CheckId check) throws IOException, InterruptedException {
    node.catalog().catchUp();
    return services
        .reports()
        .await(check, Duration.ofMinutes(1))
        .filter(Report::isFinal)
        .orElseThrow(() -> new Unavailable(check + " is not final yet"));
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

  ReplicatedStore store() {
    return store;
  }

  NodeServices services() {
    return services;
  }
}
