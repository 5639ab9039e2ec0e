package io.cutcheck.detect.join.scan;

import io.cutcheck.detect.join.algebra.Scalar;
import io.cutcheck.detect.join.interval.Batch;
import io.cutcheck.detect.join.interval.Node;
import java.util.List;
import java.util.Optional;

/** A nest of loops, as its probes see it: the join itself, or an aggregate inside. */
interface Nest {
  /** The join itself can always split further, so it never has to give up on a row. */
  Nest OUTERMOST =
      (_, _, _, _) -> {
        throw new JoinAbandoned();
      };

  /** These rows have no single value to look up, until a nest further out splits their cases. */
  void giveUp(Batch batch, int[] rows, int count, List<Node> keys);

  /** Whether one member can settle it, so that members should come a few at a time. */
  default boolean stopsEarly() {
    return false;
  }

  /**
   * The aggregate, if each row that passes its only path's tests is a member once the cut has it.
   */
  default Optional<Scalar.Reduce> overWholeZones() {
    return Optional.empty();
  }

  /** Takes the total of a whole zone in place of its rows. */
  default void addZone(Batch batch, int row, long total) {
    throw new UnsupportedOperationException();
  }

  /** Whether only a member that is surely in the cut would change anything for this row. */
  default boolean needsSureMember(Batch batch, int row) {
    return false;
  }

  /** Whether further members for this row would change nothing. */
  default boolean isSettled(Batch batch, int row) {
    return false;
  }
}
