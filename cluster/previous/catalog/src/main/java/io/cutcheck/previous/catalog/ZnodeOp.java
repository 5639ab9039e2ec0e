package io.cutcheck.previous.catalog;

/**
 * One step of a transaction.
 *
 * @param data for a create or a set
 * @param version that the znode must have, or -1 for any
 */
public record ZnodeOp(Type type, String path, byte[] data, int version) {
  /** As in ZooKeeper. A check only compares the version. */
  public enum Type {
    CREATE,
    SET,
    DELETE,
    CHECK
  }
}
