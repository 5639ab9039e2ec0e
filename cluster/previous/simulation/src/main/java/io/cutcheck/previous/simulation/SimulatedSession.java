package io.cutcheck.previous.simulation;

import io.cutcheck.previous.catalog.Znode;
import io.cutcheck.previous.catalog.ZnodeOp;
import io.cutcheck.previous.catalog.ZnodeTree;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.cluster.peer.Member;
import io.cutcheck.cluster.peer.Membership;
import java.io.Closeable;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * One node's link to the {@link SimulatedZooKeeper}. Its calls take time, and its reads may lag.
 */
final class SimulatedSession implements ZnodeTree, Membership {
  private static final Duration TIMEOUT = Duration.ofSeconds(6);
  private static final Duration LONGEST_LAG = Duration.ofMillis(300);
  private static final int LONGEST_CALL_MICROS = 4000;

  private record CreationWatch(String parent, Consumer<String> created, Runnable missed) {}

  private final SimulatedNode node;
  private final SimulatedZooKeeper ensemble;
  private final VirtualTimeScheduler scheduler;
  private final RandomGenerator random;
  private final List<Runnable> memberListeners = new ArrayList<>();
  private final List<CreationWatch> creationWatches = new ArrayList<>();
  private final Map<String, Set<Consumer<String>>> dataWatches = new LinkedHashMap<>();
  private Member self;
  private List<Member> members = List.of();
  private boolean open;
  private Runnable cancelExpiry = () -> {};
  private long seen;
  private long caughtUpAtNanos;

  SimulatedSession(Member self, SimulatedNode node, SimulatedCluster cluster) {
    this.self = self;
    this.node = node;
    this.ensemble = cluster.zooKeeper();
    this.scheduler = cluster.scheduler();
    this.random = cluster.random();
  }

  /** The node is silent from now on. */
  void lapse() {
    cancelExpiry.run();
    cancelExpiry = scheduler.after(TIMEOUT, this::expire);
  }

  void expire() {
    open = false;
    ensemble.leave(this, self);
    renew();
  }

  /** Keeps the session if the node runs, or starts another if it has ended. */
  void renew() {
    if (node.isRunning()) {
      cancelExpiry.run();
      if (!open) {
        open = true;
        self = ensemble.join(this, self);
        members = ensemble.members();
        catchUp();
        creationWatches.forEach(watch -> deliver(watch.missed()));
        dataWatches.values().forEach(all -> all.forEach(one -> deliver(() -> one.accept(null))));
        dataWatches.clear();
      }
    }
  }

  void hearOfMembers() {
    deliver(
        () -> {
          members = ensemble.members();
          memberListeners.forEach(Runnable::run);
        });
  }

  void hear(ZnodeOp op) {
    String path = op.path();
    if (op.type() == ZnodeOp.Type.CREATE) {
      creationWatches.stream()
          .filter(watch -> path.startsWith(watch.parent() + "/"))
          .forEach(
              watch ->
                  deliver(() -> watch.created().accept(path.substring(path.lastIndexOf('/') + 1))));
    } else if (op.type() != ZnodeOp.Type.CHECK && dataWatches.containsKey(path)) {
      dataWatches.remove(path).forEach(listener -> deliver(() -> listener.accept(path)));
    }
  }

  @Override
  public Member self() {
    return self;
  }

  @Override
  public boolean leadsEnsemble() {
    return ensemble.isLedBy(self.id());
  }

  @Override
  public List<Member> list() {
    return members;
  }

  @Override
  public void onChange(Runnable listener) {
    memberListeners.add(listener);
  }

  @Override
  public long connection() {
    return ensemble.treesReplaced();
  }

  @Override
  public long session() {
    return self.incarnation();
  }

  @Override
  public List<Optional<Znode>> read(List<String> paths) throws Unavailable {
    travel();
    return paths.stream().map(path -> ensemble.tree().read(path, seen)).toList();
  }

  @Override
  public List<String> children(String parent) throws Unavailable {
    travel();
    return ensemble.tree().children(parent, seen);
  }

  @Override
  public boolean commit(List<ZnodeOp> operations) throws Unavailable {
    travel();
    boolean applied = ensemble.commit(operations);
    if (random.nextDouble() < ensemble.lostReplies()) {
      if (random.nextBoolean()) {
        throw new Unavailable("the catalog's reply was lost");
      }
      applied = ensemble.commit(operations); // The client sends it again, as ZooKeeperTree does.
    }
    catchUp();
    travel();
    return applied;
  }

  @Override
  public Optional<Znode> readAndWatch(String path, Consumer<String> listener) throws Unavailable {
    travel();
    catchUp();
    dataWatches.computeIfAbsent(path, _ -> new LinkedHashSet<>()).add(listener);
    return ensemble.tree().read(path, seen);
  }

  @Override
  public Closeable watchCreations(String parent, Consumer<String> created, Runnable missed) {
    var watch = new CreationWatch(parent, created, missed);
    creationWatches.add(watch);
    deliver(missed);
    return () -> creationWatches.remove(watch);
  }

  private void travel() throws Unavailable {
    try {
      scheduler.sleep(ensemble.isDown() ? TIMEOUT : latency().plus(ensemble.untilElected()));
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new Unavailable("a call to the catalog was interrupted", e);
    }
    if (node.isKilled() || ensemble.isDown()) {
      throw new Unavailable("the catalog does not answer");
    }
    if (random.nextBoolean() || scheduler.hasElapsed(LONGEST_LAG, caughtUpAtNanos)) {
      catchUp();
    }
  }

  private void deliver(Runnable event) {
    scheduler.after(
        latency(),
        () ->
            node.run(
                () -> {
                  if (!node.isKilled()) {
                    catchUp();
                    event.run();
                  }
                }));
  }

  private void catchUp() {
    seen = ensemble.tree().latest();
    caughtUpAtNanos = scheduler.nanoTime();
  }

  private Duration latency() {
    return Duration.ofNanos(1000L * random.nextInt(1, LONGEST_CALL_MICROS));
  }
}
