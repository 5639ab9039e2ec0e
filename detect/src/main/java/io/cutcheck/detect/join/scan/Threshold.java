package io.cutcheck.detect.join.scan;

import io.cutcheck.detect.join.interval.Batch;

/**
 * A number for each row of a table and one for each case, such that a row can only match a case if
 * its number is at least the case's.
 */
interface Threshold {
  /** By row of the table. */
  long[] ofRows();

  /** Each case comes with some row of its bucket. */
  void ofCases(Batch cases, int[] someRows, long[] needed);
}
