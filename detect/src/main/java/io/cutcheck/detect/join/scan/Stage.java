package io.cutcheck.detect.join.scan;

/** One stage of a join's pipeline. It runs the next stage once for each case that it lets pass. */
@FunctionalInterface
interface Stage {
  /**
   * Returns true to stop the whole pipeline. Leaves the bounds and the outer names as they were.
   */
  boolean run();
}
