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
 * @param deleted whether the batch is gone, and this row only lists its {@link KeptRuns}. Whatever
 *     is next sent to that name makes another batch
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
    boolean deleting,
    boolean deleted) {
  /**
   * What its sender says about it.
   *
   * @param line or null
   * @param base or null
   * @param runs how many it will have; the value is null if that is not declared
   * @param stopped whether the rest of its runs will never be sent. Only a deletion takes that back
   */
  public record Declaration(String line, String base, Setting<Integer> runs, boolean stopped) {
    public static final Declaration NONE =
        new Declaration(null, null, Setting.initially(null), false);
  }

  /**
   * Of its members whose runs are stored or have expired, and of its rejections.
   *
   * @param kept the {@link KeptRuns} under its name, which are no members
   */
  public record Counts(int stored, int expired, int rejected, int kept) {
    public static final Counts NONE = new Counts(0, 0, 0, 0);

    /** How many stored runs it lists. */
    public int listed() {
      return stored + kept;
    }
  }

  /** What a reader calls first: no part of a batch that is going may pass for the whole. */
  public BatchRow readable() {
    if (deleting) {
      throw Refusal.busy("the batch " + name + " is being deleted");
    }
    return this;
  }

  /** A batch has one order at a time, and stays the same batch until that has ended. */
  public void requireNoOrder() {
    if (order != 0) {
      throw Refusal.busy("the batch " + name + " is still busy with an earlier call");
    }
  }

  public BatchRow with(Declaration said) {
    return new BatchRow(
        name, id, created, setAt, clock, changed, said, counts, order, deleting, deleted);
  }

  /** One that has been sent nothing yet. */
  public static BatchRow empty(String name, long id, String created, long clock) {
    return new BatchRow(
        name, id, created, 0, clock, 0, Declaration.NONE, Counts.NONE, 0, false, false);
  }

  public BatchRow withOrder(long started, boolean deletes) {
    return new BatchRow(
        name, id, created, setAt, clock, changed, declared, counts, started, deletes, deleted);
  }

  public BatchRow afterDeletion() {
    return new BatchRow(
        name, id, created, setAt, clock, changed, Declaration.NONE, counts, 0, false, true);
  }

  public BatchRow plus(int stored, int expired, int rejected, int kept) {
    var sum =
        new Counts(
            counts.stored + stored,
            counts.expired + expired,
            counts.rejected + rejected,
            counts.kept + kept);
    return new BatchRow(
        name, id, created, setAt, clock, changed, declared, sum, order, deleting, deleted);
  }

  public BatchRow sent(long block, long now) {
    return new BatchRow(
        name, id, created, block, now, changed, declared, counts, order, deleting, deleted);
  }

  BatchRow changedAt(long block) {
    return new BatchRow(
        name, id, created, setAt, clock, block, declared, counts, order, deleting, deleted);
  }
}
