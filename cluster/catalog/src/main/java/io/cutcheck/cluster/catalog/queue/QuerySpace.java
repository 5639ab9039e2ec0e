package io.cutcheck.cluster.catalog.queue;

import io.cutcheck.cluster.catalog.CatalogCodec;
import io.cutcheck.cluster.catalog.Counter;
import io.cutcheck.cluster.catalog.Refusal;
import io.cutcheck.cluster.catalog.Rows;
import io.cutcheck.cluster.catalog.Transaction;
import io.cutcheck.cluster.catalog.check.CheckRow;
import io.cutcheck.cluster.catalog.run.RunRow;

/** Bounds the ad-hoc queries that are stored, since a token that may only read can ask them. */
final class QuerySpace {
  private static final int MOST_A_RUN = 10_000;
  private static final int SHORT_BYTES = 1 << 10;
  private static final int MOST_LONG_BYTES_A_RUN = 2 << 20;

  /** What a check takes besides its question, with the rows of its report's file. */
  private static final int ROW_BYTES = 1 << 10;

  private static final int LEAST_COUNTED_BYTES = 256;

  private static final Counter BYTES = new Counter("query-bytes");
  private static final Counter COUNT_BY_RUN = new Counter("query-count");
  private static final Counter LONG_BYTES_BY_RUN = new Counter("query-long-bytes");

  private QuerySpace() {}

  /**
   * @param sign 1 for a check that comes, and -1 for one that goes
   */
  static void add(Transaction tx, CheckRow check, long sign) {
    if (check.question() != null) {
      int bytes = bytes(check.question());
      BYTES.add(tx, sign * (counted(bytes) + ROW_BYTES));
      COUNT_BY_RUN.add(tx, sign, check.id().runId());
      LONG_BYTES_BY_RUN.add(tx, bytes > SHORT_BYTES ? sign * bytes : 0, check.id().runId());
    }
  }

  /** Long questions get only the first half, so that a few thousand can't shut out the rest. */
  static void requireRoom(Rows rows, RunRow run, String question, long spaceBytes) {
    int bytes = bytes(question);
    boolean isLong = bytes > SHORT_BYTES;
    if (COUNT_BY_RUN.get(rows, run.id()) >= MOST_A_RUN) {
      throw Refusal.busy(run.name() + " has been asked " + MOST_A_RUN + " questions");
    }
    if (isLong && LONG_BYTES_BY_RUN.get(rows, run.id()) + bytes > MOST_LONG_BYTES_A_RUN) {
      throw Refusal.busy(run.name() + " has been asked too many long questions; use a suite");
    }
    if (BYTES.get(rows) >= (isLong ? spaceBytes / 2 : spaceBytes)) {
      throw Refusal.busy(
          "the cluster has no space for more %sad-hoc queries until runs expire or are deleted;"
                  .formatted(isLong ? "long " : "")
              + " use a suite, or raise the nodes' --query-space");
    }
  }

  /** Rounded up to a power of four, as the limit is documented. */
  private static int counted(int bytes) {
    int size = LEAST_COUNTED_BYTES;
    while (size < bytes) {
      size *= 4;
    }
    return size;
  }

  private static int bytes(String question) {
    return CatalogCodec.write(question).length;
  }
}
