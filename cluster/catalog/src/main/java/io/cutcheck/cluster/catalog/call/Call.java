package io.cutcheck.cluster.catalog.call;

import io.cutcheck.cluster.catalog.Key;
import io.cutcheck.cluster.catalog.Refusal;
import io.cutcheck.cluster.catalog.Rows;
import io.cutcheck.cluster.catalog.Transaction;
import io.cutcheck.cluster.catalog.cluster.HistoryTable;
import io.cutcheck.cluster.catalog.team.TokenRow;
import io.cutcheck.cluster.common.FormatLevel;
import io.cutcheck.cluster.common.Prefixes;
import io.cutcheck.cluster.common.UploadOrigin;
import java.time.Instant;

/**
 * A client's writing call. It may not change what a client has set after its position.
 *
 * @param sentAt the position that the client knew when it sent the call, or else the earliest that
 *     it may have known
 * @param sentBy the latest that it may have known. That is higher only if a node has had to guess
 * @param actor the name of its token, or empty
 * @param epochSeconds the time of day, for people only
 * @param prefixes those of its token. Null if 3.0 has taken the call
 * @param undated whether its client has not said when it was sent
 * @param origin that of the run which it uploads, or null if that is not known
 */
public record Call(
    long sentAt,
    long sentBy,
    String actor,
    long epochSeconds,
    Prefixes prefixes,
    boolean undated,
    UploadOrigin origin) {
  public static Call at(long sentAt) {
    return between(sentAt, sentAt);
  }

  public static Call between(long sentAt, long sentBy) {
    return new Call(sentAt, sentBy, "", 0, Prefixes.ANY, false, null);
  }

  /** One whose positions are those of its arrival. It may have been held back for any time. */
  public Call asUndated() {
    return new Call(sentAt, sentBy, actor, epochSeconds, prefixes, true, origin);
  }

  public Call from(UploadOrigin source) {
    return new Call(sentAt, sentBy, actor, epochSeconds, prefixes, undated, source);
  }

  /** With who made it, and when. */
  public Call by(String name, Prefixes own, Instant time) {
    return new Call(sentAt, sentBy, name, time.getEpochSecond(), own, undated, origin);
  }

  /** Whether it may change the run or batch of that name. */
  public boolean mayChange(Rows rows, String name) {
    return (prefixes == null ? TokenRow.prefixesOf(rows, actor) : prefixes).cover(name);
  }

  /**
   * The rule. Whatever a client sets goes through here.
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
    if (sentAt < Absences.horizon(tx)) {
      throw late("this call's position is too old");
    }
    if (changes && isBefore(lastSet)) {
      throw late("a later call has set " + what);
    }
    return tx.position();
  }

  /**
   * The further rule for a call that gives up data. If the same call has been carried out before,
   * and undone since, an undated one may be a held-back attempt at that.
   *
   * @param thing the key of what it removes
   * @param changes whether that is there
   */
  public void giveUp(Transaction tx, Key thing, boolean changes, String what) {
    Key deed = Key.EMPTY.with("given-up").with(thing.parts().toArray());
    if (undated && changes && Absences.at(tx, deed) > 0) {
      // A keeper of 3.0 could not pass the newer kind on.
      boolean isKnown = HistoryTable.hasReached(tx, FormatLevel.SECOND);
      throw new Refusal(
          isKnown ? Refusal.Kind.UNDATED : Refusal.Kind.LATE,
          what
              + " was removed before and is back, so this may be a late copy of that call. If you"
              + " mean it, repeat it with the header Cutcheck-Sent-At, set to the position that GET"
              + " /v1/cluster/position answers");
    }
    Absences.note(tx, deed);
  }

  /** Whether that block may have come after the call was sent. That is reason to refuse it. */
  public boolean isBefore(long block) {
    return sentAt < block;
  }

  /**
   * Whether that block did come after the call was sent. Only then may the call succeed as if it
   * had come first: a guess may cost a refusal, never a wrong answer.
   */
  public boolean isSurelyBefore(long block) {
    return isBefore(block) && sentBy < block;
  }

  private static Refusal late(String why) {
    return new Refusal(Refusal.Kind.LATE, why + "; repeat the call if you still mean it");
  }
}
