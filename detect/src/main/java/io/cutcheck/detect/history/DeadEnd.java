package io.cutcheck.detect.history;

import java.util.List;

/**
 * Why a key is not linearizable: the answer that no order gets past, and an order that fails only
 * there.
 *
 * @param length how many operations that order has, or {@link #NO_ORDER}
 * @param last its last few
 * @param held the state after it, in words
 * @param blocked the operation that can't follow
 * @param isOfSomeItems whether all that is about a few of a queue's items, which fail by themselves
 */
public record DeadEnd(
    int length, List<Taken> last, String held, Taken blocked, boolean isOfSomeItems) {
  public static final int NO_ORDER = -1;

  /** For an answer that no state allows, though no search has got as far. */
  static DeadEnd without(Taken blocked) {
    return new DeadEnd(NO_ORDER, List.of(), "", blocked, false);
  }

  /**
   * One operation.
   *
   * @param text its name and arguments
   * @param call an event, or negative for the start
   * @param answer an event, or negative if there is none
   */
  public record Taken(String name, String text, int call, int answer) {
    static Taken of(Operations all, int row) {
      return new Taken(all.shape(row).name(), all.describe(row), all.call(row), all.answer(row));
    }
  }
}
