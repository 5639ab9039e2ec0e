package io.cutcheck.previous.simulation;

import io.cutcheck.previous.catalog.Znode;
import io.cutcheck.previous.catalog.ZnodeOp;
import io.cutcheck.previous.catalog.ZnodeTree;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;

/**
 * The rules of a {@link ZnodeTree}, in memory, for the simulation and for the catalog's tests. It
 * keeps every earlier state, so that a reader can lag.
 */
public final class VersionedTree {
  /** A znode from one transaction on. It is null once deleted. */
  private record Revision(long transaction, Znode znode, Revision before) {}

  private final NavigableMap<String, Revision> revisions = new TreeMap<>();
  private final Map<Long, Map<String, Revision>> saved = new HashMap<>();
  private long latest;

  public VersionedTree() {
    revisions.put("", new Revision(0, new Znode(new byte[0], 0, 0, 0, 0, 0, 0, 0), null));
  }

  public long latest() {
    return latest;
  }

  public Optional<Znode> read(String path, long transaction) {
    return Optional.ofNullable(at(revisions.get(path), transaction)).map(Revision::znode);
  }

  public List<String> children(String parent, long transaction) {
    return revisions.subMap(parent + "/", parent + "0").keySet().stream()
        .filter(path -> parentOf(path).equals(parent) && read(path, transaction).isPresent())
        .map(path -> path.substring(parent.length() + 1))
        .toList();
  }

  /** Applies all or nothing, by ZooKeeper's rules. */
  public boolean commit(List<ZnodeOp> operations, long millis) {
    var changed = new HashMap<String, Znode>();
    Function<String, Znode> current =
        path -> changed.containsKey(path) ? changed.get(path) : read(path, latest).orElse(null);
    for (ZnodeOp op : operations) {
      Znode old = current.apply(op.path());
      Znode parent = current.apply(parentOf(op.path()));
      if (!isAllowed(op, old, parent)) {
        return false;
      }
      switch (op.type()) {
        case CREATE -> {
          changed.put(
              op.path(),
              new Znode(op.data(), 0, 0, millis, millis, latest + 1, latest + 1, latest + 1));
          changed.put(parentOf(op.path()), withMoreChildren(parent, 1));
        }
        case DELETE -> {
          changed.put(op.path(), null);
          changed.put(parentOf(op.path()), withMoreChildren(parent, -1));
        }
        case SET ->
            changed.put(
                op.path(),
                new Znode(
                    op.data(),
                    old.version() + 1,
                    old.children(),
                    old.createdMillis(),
                    millis,
                    old.childrenChanged(),
                    old.created(),
                    latest + 1));
        case CHECK -> {}
      }
    }
    latest++;
    changed.forEach(
        (path, znode) -> revisions.put(path, new Revision(latest, znode, revisions.get(path))));
    return true;
  }

  /** Returns the latest transaction, which can then be returned to even from an earlier one. */
  long save() {
    saved.put(latest, Map.copyOf(revisions));
    return latest;
  }

  void copy(VersionedTree original) {
    revisions.clear();
    revisions.putAll(original.revisions);
    latest = original.latest;
  }

  /** Forgets everything after that transaction. */
  public void rollBack(long transaction) {
    if (saved.containsKey(transaction)) {
      revisions.clear();
      revisions.putAll(saved.get(transaction));
    }
    revisions.replaceAll((_, revision) -> at(revision, transaction));
    revisions.values().removeIf(Objects::isNull);
  }

  /** As a new leader that has all up to that transaction, and numbers the next by its epoch. */
  public void electAt(long transaction) {
    rollBack(transaction);
    latest = ((transaction >> 32) + 1) << 32;
  }

  private static boolean isAllowed(ZnodeOp op, Znode old, Znode parent) {
    if (op.type() == ZnodeOp.Type.CREATE) {
      return old == null && parent != null;
    }
    return old != null
        && (op.version() == -1 || op.version() == old.version())
        && (op.type() != ZnodeOp.Type.DELETE || old.children() == 0);
  }

  private static Revision at(Revision newest, long transaction) {
    Revision revision = newest;
    while (revision != null && revision.transaction() > transaction) {
      revision = revision.before();
    }
    return revision;
  }

  private Znode withMoreChildren(Znode znode, int more) {
    return new Znode(
        znode.data(),
        znode.version(),
        znode.children() + more,
        znode.createdMillis(),
        znode.modifiedMillis(),
        latest + 1,
        znode.created(),
        znode.changed());
  }

  private static String parentOf(String path) {
    return path.substring(0, path.lastIndexOf('/'));
  }
}
