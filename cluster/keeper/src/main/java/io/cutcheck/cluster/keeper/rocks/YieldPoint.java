package io.cutcheck.cluster.keeper.rocks;

import java.util.concurrent.locks.LockSupport;

/**
 * Lets other virtual threads run during a long walk or load of rows, since nothing takes a core
 * from one. Yielding is not enough: some calls then waited for half a minute of a snapshot.
 */
final class YieldPoint {
  private static final int ROWS_A_BREATH = 2048;
  private static final long NANOS = 100_000;

  private int rows;

  void after(int more) {
    rows += more;
    if (rows >= ROWS_A_BREATH) {
      rows = 0;
      LockSupport.parkNanos(NANOS);
    }
  }
}
