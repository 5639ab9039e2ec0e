package io.cutcheck.verify.join;

import io.cutcheck.verify.batch.Evaluator;
import io.cutcheck.verify.batch.RowBatch;

/**
 * Something that a row of a table must be above, or else below, to match a case. Each side is an
 * interval, and complementing both turns "below" into "above".
 *
 * @param ofRow reads only the table's names, and {@code ofCase} none of them
 */
record Requirement(Evaluator ofRow, Evaluator ofCase, boolean isAbove, boolean isStrict) {
  /** Writes the most that each row offers, from this place on. */
  void offers(RowBatch rows, long[] offers, int first) {
    ofRow.evaluate(rows);
    for (int row = 0; row < rows.size; row++) {
      offers[first + row] = isAbove ? ofRow.high[row] : ~ofRow.low[row];
    }
  }

  /**
   * Writes the least that each case asks. The ends of 64 bits may stand for what is beyond them.
   */
  void demands(RowBatch cases, long[] demands) {
    ofCase.evaluate(cases);
    for (int row = 0; row < cases.size; row++) {
      long least = isAbove ? ofCase.low[row] : ~ofCase.high[row];
      boolean isInside = least != Long.MIN_VALUE && least != Long.MAX_VALUE;
      demands[row] = isStrict && isInside ? least + 1 : least;
    }
  }
}
