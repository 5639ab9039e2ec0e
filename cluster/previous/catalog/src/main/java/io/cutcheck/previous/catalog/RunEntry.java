package io.cutcheck.previous.catalog;

/**
 * What the catalog said about a run's name at one moment. A {@link RunTransaction} made from it
 * commits only if that is still so.
 *
 * @param record null if there is no such run
 * @param fence the shard's version, read before the record. Whoever removes a run or a file raises
 *     it first, so files that were confirmed after this read are still there when a change commits
 * @param checks how many checks and checkpoints it has, each with at most one file
 * @param created the number of the transaction that made its znode, or 0 if that is not known
 */
public record RunEntry(
    String name, RunRecord record, int version, int fence, int checks, long created) {
  public RunEntry(String name, RunRecord record, int version, int fence, int checks) {
    this(name, record, version, fence, checks, 0);
  }

  public boolean exists() {
    return record != null;
  }

  /** Whether it was deleted, and its records are still to be cleared away. */
  boolean isDoomed() {
    return record == null && version >= 0;
  }
}
