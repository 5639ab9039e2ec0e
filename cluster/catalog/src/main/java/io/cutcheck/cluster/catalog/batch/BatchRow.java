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
 * @param formerRuns how many it had when it was deleted, if no run has been uploaded to it since;
 *     else zero. Until then it is only the pinned remains of that batch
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
    int formerRuns) {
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
   * @param leftOver those members that were sent only to a deleted batch of this name
   */
  public record Counts(int stored, int expired, int rejected, int leftOver) {
    public static final Counts NONE = new Counts(0, 0, 0, 0);
  }

  /** What a reader calls first: no part of a batch that is going may pass for the whole. */
  public BatchRow readable() {
    if (deleting) {
      throw Refusal.busy("the batch " + name + " is being deleted");
    }
    return this;
  }

  public BatchRow with(Declaration said) {
    return new BatchRow(
        name, id, created, setAt, clock, changed, said, counts, order, deleting, formerRuns);
  }

  public BatchRow withOrder(long started, boolean deletes) {
    int former = deletes ? asRemains().formerRuns : formerRuns;
    Declaration said =
        deletes
            ? new Declaration(declared.line, declared.base, Declaration.NONE.runs, false)
            : declared;
    return new BatchRow(
        name, id, created, setAt, clock, changed, said, counts, started, deletes, former);
  }

  public BatchRow asRemains() {
    int former = Math.max(formerRuns, counts.stored + counts.expired);
    return new BatchRow(
        name, id, created, setAt, clock, changed, declared, counts, order, deleting, former);
  }

  /** An upload begins a deleted batch anew, as it would if no pin had kept anything. */
  BatchRow uploadedTo() {
    return new BatchRow(
        name, id, created, setAt, clock, changed, declared, counts, order, deleting, 0);
  }

  BatchRow plus(int stored, int expired, int rejected, int leftOver) {
    var sum =
        new Counts(
            counts.stored + stored,
            counts.expired + expired,
            counts.rejected + rejected,
            counts.leftOver + leftOver);
    return new BatchRow(
        name, id, created, setAt, clock, changed, declared, sum, order, deleting, formerRuns);
  }

  BatchRow sent(long block, long now) {
    return new BatchRow(
        name, id, created, block, now, changed, declared, counts, order, deleting, formerRuns);
  }

  BatchRow changedAt(long block) {
    return new BatchRow(
        name, id, created, setAt, clock, block, declared, counts, order, deleting, formerRuns);
  }
}
