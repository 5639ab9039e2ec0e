package io.cutcheck.previous.catalog;

import io.cutcheck.cluster.common.Unavailable;
import java.io.Closeable;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * What the catalog needs of ZooKeeper: a tree of versioned znodes with atomic transactions. A read
 * sees this session's own writes, and may lag behind those of others.
 */
public interface ZnodeTree {
  /**
   * The session's id. Within one {@link #connection} the tree never goes back in time. Each time
   * between two sessions has an id of its own, since what is kept under it is read in the next.
   */
  long session();

  /**
   * Changes whenever the session has been connected again. Its server may have other znodes than
   * the last, if it is of an earlier version. Otherwise the session ends then.
   */
  default long connection() {
    return 0;
  }

  /** Whether the servers are the operator's, which may keep a session whose tree has gone. */
  default boolean isExternal() {
    return false;
  }

  /** Reads in the order given. Two records may be read at different times. */
  List<Optional<Znode>> read(List<String> paths) throws Unavailable;

  /** The children's names, in any order. A missing parent has none. */
  List<String> children(String parent) throws Unavailable;

  /** The children of each, in the order given. None should have over 10,000. */
  default List<List<String>> childrenOfEach(List<String> parents) throws Unavailable {
    var children = new ArrayList<List<String>>();
    for (String parent : parents) {
      children.add(children(parent));
    }
    return children;
  }

  /**
   * Applies all or nothing. False means that the tree was not as the operations assume, which may
   * be the work of these very operations if a reply was lost: read again and decide again.
   */
  boolean commit(List<ZnodeOp> operations) throws Unavailable;

  /**
   * Reads the znode and, if it exists, reports its next change to the listener: with its path, or
   * with null if changes may have been missed. A listener that is passed twice is kept once.
   */
  Optional<Znode> readAndWatch(String path, Consumer<String> listener) throws Unavailable;

  /** Reports the name of each new descendant, and each time that some may have been missed. */
  Closeable watchCreations(String parent, Consumer<String> created, Runnable missed);
}
