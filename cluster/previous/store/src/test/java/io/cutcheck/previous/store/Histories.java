package io.cutcheck.previous.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.previous.catalog.Catalog;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.previous.simulation.SimulatedCluster;
import io.cutcheck.previous.store.SimulatedStores.Medium;
import java.io.IOException;
import java.time.Duration;

/** Shorthands for histories in which the catalog is lost or goes back in time. */
record Histories(SimulatedCluster cluster, SimulatedStores stores) {
  static final Duration FORTNIGHT = Duration.ofDays(14);

  interface Scenario {
    void play(Histories history) throws Exception;
  }

  /** A few of them, on three nodes. */
  static void play(Medium medium, Duration retention, Scenario scenario) {
    SimulatedCluster.playMany(
        3,
        cluster -> {
          try (var stores = new SimulatedStores(cluster, medium, 3, retention)) {
            scenario.play(new Histories(cluster, stores));
          }
        });
  }

  RunClient upload(String name) throws InterruptedException {
    var run = new RunClient(cluster, stores, name);
    run.upload();
    return run;
  }

  void sleep(int seconds) throws InterruptedException {
    cluster.clock().sleep(Duration.ofSeconds(seconds));
  }

  long backUp() {
    return cluster.zooKeeper().backUp();
  }

  /** Waits until the nodes have met that catalog. */
  void restore(long backup) throws InterruptedException {
    cluster.zooKeeper().restore(backup);
    sleep(3);
  }

  void loseCatalog() throws InterruptedException {
    restore(0);
  }

  /** It must succeed. */
  void rebuild() throws IOException, InterruptedException {
    assertThat(stores.rebuild().problems()).isEmpty();
    stores.awaitReady();
  }

  Catalog catalog() throws Unavailable {
    Catalog catalog = cluster.node("n0").catalog();
    catalog.catchUp();
    return catalog;
  }

  SimulatedBucket bucket() {
    return stores.bucket().orElseThrow();
  }
}
