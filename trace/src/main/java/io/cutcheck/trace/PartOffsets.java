package io.cutcheck.trace;

/**
 * Translates the numbers of a {@link PartialTrace} into those of the whole run.
 *
 * @param stringCodes for each string of the part, its code in the run
 */
record PartOffsets(int firstProcess, int firstMessage, int[] stringCodes) {
  /** Copies the part's counts by process to where {@link PrefixSums} turns them into offsets. */
  void copyCounts(int[] countByProcess, int[] first) {
    System.arraycopy(countByProcess, 0, first, firstProcess + 1, countByProcess.length);
  }
}
