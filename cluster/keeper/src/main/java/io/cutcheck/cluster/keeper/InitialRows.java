package io.cutcheck.cluster.keeper;

import io.cutcheck.cluster.catalog.RowConversion;
import io.cutcheck.cluster.catalog.Transaction;
import java.io.IOException;
import java.util.List;
import java.util.function.Consumer;

/** Where a cluster's first rows come from. The leader asks it for as long as there is no block. */
public interface InitialRows {
  /** For a cluster that starts empty. */
  InitialRows NONE =
      new InitialRows() {
        @Override
        public boolean fill(Target target) {
          return false;
        }

        @Override
        public void stored() {
          throw new IllegalStateException("there were no rows to store");
        }
      };

  /** There are rows, or traces of them, and they can't be taken until somebody acts. */
  final class Refused extends IOException {
    public Refused(String why) {
      super(why);
    }
  }

  /** Rows on disk, which are empty at first. */
  interface Target {
    /** The transaction's position is 0, and it sees all earlier ones. It is held in memory. */
    void write(Consumer<Transaction> work) throws IOException, InterruptedException;
  }

  /**
   * Writes the rows. It is called again after any failure before block 1, on any keeper, and just
   * before an empty cluster is founded. A paused former leader may still be in it.
   *
   * @return false if there are none
   * @throws IOException to keep the cluster from starting. Every node shows the message
   */
  boolean fill(Target target) throws IOException, InterruptedException;

  /** The rows are in the archive, and block 1 comes next. */
  void stored() throws IOException, InterruptedException;

  /** What rows of an older format level need before they are served. */
  default List<RowConversion> conversions() {
    return List.of();
  }
}
