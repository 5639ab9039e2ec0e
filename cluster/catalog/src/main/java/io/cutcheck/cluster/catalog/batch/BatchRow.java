package io.cutcheck.cluster.catalog.batch;

import io.cutcheck.cluster.catalog.Refusal;
import io.cutcheck.cluster.catalog.call.Setting;

/**
 * A batch.
 *
 * @param created the time of day, for people only
 * @param setAt the block in which a client last sent it anything
 * @param clock the cluster's at that time
 * @param changed the block that last changed anything of it
 * @param order the id of the order that is being worked off on it, or zero
 * @param deleting whether that order removes it
 */
public record BatchRow(
    String name,
    long id,
    String created,
    long setAt,
    long clock,
    long changed,
    Declaration declared,
    Counts counts,
    long order,
    boolean deleting) {
  /**
   * What its sender says about it.
   *
   * @param line or null
   * @param base or null
   * @param runs how many it will have; the value is null if that is not declared
   */
  public record Declaration(String line, String base, Setting<Integer> runs) {
    public static final Declaration NONE = new Declaration(null, null, Setting.initially(null));
  }

  /** Of its members whose runs are stored or have expired, and of its rejections. */
  public record Counts(int stored, int expired, int rejected) {
    public static final Counts NONE = new Counts(0, 0, 0);
  }

  /** What a reader calls first: no part of a batch that is going may pass for the whole. */
  public BatchRow readable() {
    if (deleting) {
      throw Refusal.busy("the batch " + name + " is being deleted");
    }
    return this;
  }

  public BatchRow with(Declaration said) {
    return new BatchRow(name, id, created, setAt, clock, changed, said, counts, order, deleting);
  }

  public BatchRow withOrder(long started, boolean deletes) {
    return new BatchRow(
        name, id, created, setAt, clock, changed, declared, counts, started, deletes);
  }

  BatchRow plus(int stored, int expired, int rejected) {
    var sum =
        new Counts(counts.stored + stored, counts.expired + expired, counts.rejected + rejected);
    return new BatchRow(name, id, created, setAt, clock, changed, declared, sum, order, deleting);
  }

  BatchRow sent(long block, long now) {
    return new BatchRow(name, id, created, block, now, changed, declared, counts, order, deleting);
  }

  BatchRow changedAt(long block) {
    return new BatchRow(name, id, created, setAt, clock, block, declared, counts, order, deleting);
  }
}
