package io.cutcheck.previous.catalog;

import io.cutcheck.cluster.common.Clock;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.previous.simulation.VersionedTree;
import java.io.Closeable;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/** A ZooKeeper session that lags as far as it may: it sees the tree as of its own last write. */
final class LaggingSession implements ZnodeTree {
  private final VersionedTree tree;
  private final Runnable beforeCommit;
  private long seen;

  LaggingSession(VersionedTree tree, Runnable beforeCommit) {
    this.beforeCommit = beforeCommit;
    this.tree = tree;
    seen = tree.latest();
  }

  /** One node's view of the catalog in that tree. */
  static Catalog open(VersionedTree tree) throws Unavailable {
    return open(tree, () -> {});
  }

  /** The same for a node to which something happens just before each of its transactions. */
  static Catalog open(VersionedTree tree, Runnable beforeCommit) throws Unavailable {
    var catalog = new Catalog(new LaggingSession(tree, beforeCommit), Clock.SYSTEM);
    catalog.open();
    return catalog;
  }

  @Override
  public long session() {
    return 1;
  }

  @Override
  public List<Optional<Znode>> read(List<String> paths) {
    return paths.stream().map(path -> tree.read(path, seen)).toList();
  }

  @Override
  public List<String> children(String parent) {
    return tree.children(parent, seen);
  }

  @Override
  public boolean commit(List<ZnodeOp> operations) {
    beforeCommit.run();
    boolean applied = tree.commit(operations, 0);
    seen = tree.latest();
    return applied;
  }

  @Override
  public Optional<Znode> readAndWatch(String path, Consumer<String> listener) {
    throw new UnsupportedOperationException("watches are tested in the simulation");
  }

  @Override
  public Closeable watchCreations(String parent, Consumer<String> created, Runnable missed) {
    throw new UnsupportedOperationException("watches are tested in the simulation");
  }
}
