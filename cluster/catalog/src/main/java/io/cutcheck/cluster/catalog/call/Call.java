package io.cutcheck.cluster.catalog.call;

import io.cutcheck.cluster.catalog.Refusal;
import io.cutcheck.cluster.catalog.Transaction;
import io.cutcheck.cluster.common.Prefixes;
import io.cutcheck.cluster.common.UploadOrigin;
import java.time.Instant;

/**
 * A client's writing call. It may not change what a client has set after its position. If its
 * client has stated no position it may have been held back for any time, and so may only add.
 *
 * @param sentAt the position that its client has stated, or else that at which a node took it up
 * @param actor the name of its token, or empty
 * @param epochSeconds the time of day, for people only
 * @param prefixes those of its token
 * @param undated whether its client has stated no position
 * @param origin that of the run which it uploads, or null if that is not known
 * @param name that under which the client has sent that run, which may be stored under another; or
 *     null
 */
public record Call(
    long sentAt,
    String actor,
    long epochSeconds,
    Prefixes prefixes,
    boolean undated,
    UploadOrigin origin,
    String name) {
  public static Call at(long sentAt) {
    return new Call(sentAt, "", 0, Prefixes.ANY, false, null, null);
  }

  public Call asUndated() {
    return new Call(sentAt, actor, epochSeconds, prefixes, true, origin, name);
  }

  public Call from(UploadOrigin source) {
    return new Call(sentAt, actor, epochSeconds, prefixes, undated, source, name);
  }

  public Call sentAs(String run) {
    return new Call(sentAt, actor, epochSeconds, prefixes, undated, origin, run);
  }

  /** With who made it, and when. */
  public Call by(String token, Prefixes own, Instant time) {
    return new Call(sentAt, token, time.getEpochSecond(), own, undated, origin, name);
  }

  /** Whether it may change the run or batch of that name. */
  public boolean mayChange(String other) {
    return prefixes.cover(other);
  }

  /** For a message to its client, which may not learn another team's names. */
  public String shown(String other) {
    return mayChange(other) ? other : "(hidden)";
  }

  /**
   * The rule for adding. Whatever a client sets goes through here.
   *
   * @param lastSet the block that last set the thing, or zero
   * @param changes whether this call gives it another value
   * @param what names the thing for the client
   * @return the block that the thing now carries
   */
  public long set(Transaction tx, long lastSet, boolean changes, String what) {
    if (sentAt >= tx.position()) {
      throw late("the catalog has not reached this call's position");
    }
    if (sentAt < Tombstones.horizon(tx)) {
      throw late("this call's position is too old");
    }
    if (changes && isBefore(lastSet)) {
      throw late("a later call has set " + what);
    }
    return tx.position();
  }

  /** The same where a change removes or replaces what a client has set. */
  public long replace(Transaction tx, long lastSet, boolean changes, String what) {
    if (changes && undated) {
      throw new Refusal(Refusal.Kind.UNDATED, "this call would remove or replace " + what);
    }
    return set(tx, lastSet, changes, what);
  }

  /** Whether that block came after the call's position. */
  public boolean isBefore(long block) {
    return sentAt < block;
  }

  private static Refusal late(String why) {
    return new Refusal(Refusal.Kind.LATE, why + "; repeat the call if you still mean it");
  }
}
