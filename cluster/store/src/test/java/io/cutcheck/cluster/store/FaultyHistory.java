package io.cutcheck.cluster.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.cluster.catalog.MemoryCatalog;
import io.cutcheck.cluster.catalog.call.Call;
import io.cutcheck.cluster.catalog.file.FileRow;
import io.cutcheck.cluster.catalog.file.StoredFile;
import io.cutcheck.cluster.catalog.node.CancelDrain;
import io.cutcheck.cluster.catalog.node.StartDrain;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.cluster.simulation.Recount;
import io.cutcheck.cluster.simulation.SimulatedCluster;
import io.cutcheck.cluster.simulation.SimulatedNode;
import io.cutcheck.cluster.store.SimulatedStores.Medium;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Future;
import java.util.random.RandomGenerator;

/**
 * Clients upload, repeat, publish and delete, while writers stall, commands come late or twice,
 * nodes die, pause and lose links, and disks come back old, empty or rotten. Then all faults end.
 */
final class FaultyHistory {
  private static final int NODES = 5;
  private static final int CLIENTS = 5;
  private static final Duration FAULTS_FOR = Duration.ofMinutes(6);

  /** Longer than any stall, so that no file loses two disks before it is named. */
  private static final Duration BETWEEN_DISK_FAULTS = Duration.ofMinutes(2);

  /** In this time every disk is swept. */
  private static final Duration SWEEP = Duration.ofMinutes(1);

  private final SimulatedCluster cluster;
  private final SimulatedStores stores;
  private final RandomGenerator random;
  private final List<RunClient> runs = new ArrayList<>();
  private final Map<String, Path> oldDisks = new HashMap<>();
  private long diskFaultAtNanos = -BETWEEN_DISK_FAULTS.toNanos() / 2;
  private boolean faulty = true;
  private boolean hasPacks;

  private FaultyHistory(SimulatedCluster cluster, SimulatedStores stores) {
    this.cluster = cluster;
    this.stores = stores;
    random = cluster.random();
  }

  static SimulatedCluster.Scenario on(Medium medium, InterceptedCatalog.Interceptor planted) {
    return cluster -> {
      try (var stores = new SimulatedStores(cluster, medium, NODES, SimulatedStores.FORTNIGHT)) {
        stores.intercept(planted);
        new FaultyHistory(cluster, stores).play();
      }
    };
  }

  /** The same, with a further client whose runs share files. */
  static SimulatedCluster.Scenario withPacks(Medium medium) {
    return cluster -> {
      try (var stores = new SimulatedStores(cluster, medium, NODES, SimulatedStores.FORTNIGHT)) {
        var history = new FaultyHistory(cluster, stores);
        history.hasPacks = true;
        history.play();
        PackTest.assertOnlyUsedBytesAreKept(stores);
      }
    };
  }

  private Void workWithPacks() throws InterruptedException {
    var packed = new ArrayList<RunClient>();
    for (int serial = 0; faulty; serial++) {
      packed.addAll(RunClient.uploadPack(cluster, stores, "packed" + serial + "-", 4, this::stall));
      for (int step = 0; step < 4; step++) {
        stores.sleep(random.nextInt(30));
        packed.get(random.nextInt(packed.size())).upload();
        if (step > 0) {
          packed.remove(random.nextInt(packed.size())).delete();
        }
      }
    }
    runs.addAll(packed);
    return null;
  }

  private void play() throws Exception {
    var copies = new NamedCopies(cluster, stores);
    cluster.keepers().loseAnswers(0.05);
    cluster.keepers().delayCommands(0.05);
    stores.routeBucketThrough(this::gateway);
    var clients = new ArrayList<Future<Void>>();
    for (int i = 0; i < CLIENTS; i++) {
      var run = new RunClient(cluster, stores, "run" + i).with(this::stall);
      runs.add(run);
      clients.add(cluster.clients().submit(() -> work(run)));
    }
    if (hasPacks) {
      clients.add(cluster.clients().submit(this::workWithPacks));
    }
    long start = cluster.clock().nanoTime();
    while (!cluster.clock().hasElapsed(FAULTS_FOR, start)) {
      fault(stores.anyNode());
      stores.sleep(random.nextInt(10));
    }
    faulty = false;
    cluster.keepers().heal();
    for (Future<Void> client : clients) {
      client.get();
    }
    stores.sleep(120);
    copies.assertNoneWasRemoved();
    for (FileRow file : stores.files()) {
      assertThat(soundCopies(file)).as("copies of " + file).isEqualTo(onDisks() ? 3 : 0);
    }
    cluster.clock().sleep(SWEEP.plusMinutes(1));
    for (RunClient run : runs) {
      run.assertReadable();
    }
    stores.assertTidy(3);
    assertThat(stores.catalog().inspect(Recount::problems)).isEmpty();
  }

  private Void work(RunClient run) throws InterruptedException {
    run.upload();
    while (faulty) {
      switch (random.nextInt(6)) {
        case 0 -> run.upload();
        case 1 -> {
          run.delete();
          stores.sleep(random.nextInt(20));
          run.upload();
        }
        default -> run.tryPublish(stores.anyNode());
      }
      stores.sleep(random.nextInt(8));
    }
    return null;
  }

  /** Some writers also give their file up, as after an error, though its command is yet to come. */
  private StoredFile stall(StoredFile file) throws InterruptedException {
    if (faulty && random.nextInt(5) == 0) {
      if (random.nextBoolean()) {
        stores.of(stores.anyNode()).discard(file);
      }
      stores.sleep(random.nextInt(40));
    }
    return file;
  }

  private void gateway(String verb, String key, Runnable effect)
      throws IOException, InterruptedException {
    cluster.clock().sleep(Duration.ofMillis(random.nextInt(faulty ? 500 : 20)));
    if (faulty && random.nextInt(10) == 0) {
      int delay = random.nextInt(40);
      cluster
          .clients()
          .once(
              "a late request",
              () -> {
                stores.sleep(delay);
                effect.run();
              });
      throw new Unavailable(verb + " of " + key + " timed out");
    }
  }

  private void fault(SimulatedNode node) throws IOException, InterruptedException {
    int seconds = random.nextInt(30);
    switch (random.nextInt(9)) {
      case 0 -> {
        node.pause();
        stores.sleep(seconds);
        node.resume();
      }
      case 1 -> {
        node.kill();
        stores.sleep(seconds);
        stores.start(node.id());
      }
      case 2 -> {
        for (int i = 0; i < NODES; i++) {
          cluster.network().cut(stores.anyNode().id(), stores.anyNode().id());
        }
        cluster.network().loseMessages(0.05);
        stores.sleep(seconds);
        cluster.network().heal();
      }
      case 3 -> {
        cluster.zooKeeper().setDown(true);
        stores.sleep(seconds / 2);
        cluster.zooKeeper().setDown(false);
      }
      case 4 -> drain(node, seconds);
      case 5 -> oldDisks.put(node.id(), stores.copyDisk(node.id()));
      default -> diskFault(node, seconds);
    }
  }

  private void drain(SimulatedNode node, int seconds) throws IOException, InterruptedException {
    MemoryCatalog catalog = stores.catalog();
    List<String> all = cluster.nodes().stream().map(SimulatedNode::id).toList();
    catalog.execute(
        new StartDrain(Call.at(catalog.position()), List.of(node.id()), List.of(), all, 3));
    stores.sleep(seconds);
    catalog.execute(new CancelDrain(Call.at(catalog.position()), null));
  }

  private void diskFault(SimulatedNode node, int seconds) throws IOException, InterruptedException {
    if (!cluster.clock().hasElapsed(BETWEEN_DISK_FAULTS, diskFaultAtNanos)) {
      return;
    }
    diskFaultAtNanos = cluster.clock().nanoTime();
    if (onDisks() && random.nextInt(3) == 0) {
      for (String name : stores.namesUnder(node.id(), "runs")) {
        Path file = stores.folderOf(node.id()).resolve(name);
        long size = Files.size(file);
        Files.delete(file);
        Files.write(file, new byte[(int) size]);
      }
      return;
    }
    node.kill();
    stores.sleep(seconds);
    if (oldDisks.remove(node.id()) instanceof Path old) {
      stores.replaceDisk(node.id(), old);
    } else {
      stores.wipe(node.id());
    }
    stores.start(node.id());
  }

  private int soundCopies(FileRow file) throws IOException {
    int sound = 0;
    for (String node : file.replicas()) {
      sound += stores.hasSound(node, file) ? 1 : 0;
    }
    return sound;
  }

  private boolean onDisks() {
    return stores.medium() == Medium.DISKS;
  }
}
