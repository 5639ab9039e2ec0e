package io.cutcheck.cluster.catalog.order;

import io.cutcheck.cluster.catalog.call.Call;
import java.util.List;
import java.util.stream.Stream;

/**
 * A call on a whole batch, and how far it has got.
 *
 * @param suite an exact name to check; any name to cancel; else null
 * @param cursor the last member that is done, or null
 * @param finishedAt the cluster's clock at its end, or null
 */
public record OrderRow(
    long id,
    Kind kind,
    Call call,
    String batch,
    String suite,
    String cursor,
    Tally tally,
    Long finishedAt) {
  /** What it does to each member. */
  public enum Kind {
    CHECK,
    CANCEL,
    DELETE,
    /** Removes a batch that has stored no run for the retention time. No client orders that. */
    EXPIRE
  }

  /**
   * What became of the members so far.
   *
   * @param done checked, found with such a check, or deleted
   * @param left have only left a deleted batch, since another has them, or the caller's token may
   *     not delete them
   * @param overtaken left alone, since a later call has set their checks
   * @param pinned the first of those that stay, and keep a deleted batch in being
   * @param morePinned how many of those are not listed
   */
  public record Tally(int done, int left, int overtaken, List<String> pinned, int morePinned) {
    static final Tally NONE = new Tally(0, 0, 0, List.of(), 0);
    private static final int MOST_NAMES = 1000;

    Tally plus(int moreDone, int moreLeft, int moreOvertaken) {
      return new Tally(
          done + moreDone, left + moreLeft, overtaken + moreOvertaken, pinned, morePinned);
    }

    Tally plusPinned(String run) {
      var names = Stream.concat(pinned.stream(), Stream.of(run)).limit(MOST_NAMES).toList();
      return new Tally(done, left, overtaken, names, morePinned + pinned.size() + 1 - names.size());
    }
  }

  public boolean isFinished() {
    return finishedAt != null;
  }

  boolean removes() {
    return kind == Kind.DELETE || kind == Kind.EXPIRE;
  }

  /** Ends it where it stands. */
  OrderRow overtaken(long clock) {
    return after(cursor, tally.plus(0, 0, 1), clock);
  }

  OrderRow after(String member, Tally sum, Long endedAt) {
    return new OrderRow(id, kind, call, batch, suite, member, sum, endedAt);
  }
}
