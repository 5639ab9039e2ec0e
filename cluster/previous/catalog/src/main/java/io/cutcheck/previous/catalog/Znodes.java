package io.cutcheck.previous.catalog;

import io.cutcheck.previous.catalog.ZnodeOp.Type;
import io.cutcheck.cluster.common.Unavailable;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.UnaryOperator;

/** Shorthands for reading and writing JSON records in a {@link ZnodeTree}. */
record Znodes(ZnodeTree tree) {
  Optional<Znode> read(String path) throws Unavailable {
    return tree.read(List.of(path)).getFirst();
  }

  /** Reads in the order given. */
  List<Optional<Znode>> readAll(List<String> paths) throws Unavailable {
    return tree.read(paths);
  }

  /** The children of all these parents, of which the missing ones have none. */
  List<String> children(List<String> parents) throws Unavailable {
    var names = new ArrayList<String>();
    for (String parent : parents) {
      names.addAll(tree.children(parent));
    }
    return names;
  }

  List<String> children(String parent) throws Unavailable {
    return tree.children(parent);
  }

  int countChildren(String path) throws Unavailable {
    return read(path).map(Znode::children).orElse(0);
  }

  /** See {@link ZnodeTree#commit}. What is written for a client's call passes its guard. */
  boolean commit(List<ZnodeOp> operations) throws Unavailable {
    return CallGuard.CURRENT.isBound() && equals(CallGuard.CURRENT.get().znodes())
        ? CallGuard.CURRENT.get().commit(operations)
        : tree.commit(operations);
  }

  boolean commit(ZnodeOp operation) throws Unavailable {
    return commit(List.of(operation));
  }

  ZnodeOp create(String path, Object value) {
    return new ZnodeOp(Type.CREATE, path, json(value), -1);
  }

  ZnodeOp set(String path, Object value, int version) {
    return new ZnodeOp(Type.SET, path, json(value), version);
  }

  ZnodeOp delete(String path, int version) {
    return new ZnodeOp(Type.DELETE, path, null, version);
  }

  ZnodeOp expect(String path, int version) {
    return new ZnodeOp(Type.CHECK, path, null, version);
  }

  /** ZooKeeper has no test for absence, but it can't create what is there. */
  List<ZnodeOp> expectNone(String path) {
    return List.of(create(path, null), delete(path, -1));
  }

  private static byte[] json(Object value) {
    return value == null ? new byte[0] : CatalogJson.toBytes(value);
  }

  /**
   * Changes a record that need not exist yet, and returns the result. Writes nothing unless the
   * change makes a difference.
   */
  <T> T update(String path, Function<Optional<Znode>, T> parse, UnaryOperator<T> change)
      throws Unavailable {
    for (int attempt = 0; attempt < Catalog.ATTEMPTS; attempt++) {
      Optional<Znode> old = read(path);
      T before = parse.apply(old);
      T after = change.apply(before);
      if (after.equals(before)
          || commit(old.isEmpty() ? create(path, after) : set(path, after, old.get().version()))) {
        return after;
      }
    }
    throw Catalog.contended(path);
  }
}
