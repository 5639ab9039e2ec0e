package io.cutcheck.detect.closure;

/**
 * Sizes that change the time taken, and which of several witnesses is found, but no verdict.
 *
 * @param sweepSamples at about how many cuts the sweep is tried for a witness
 * @param boxEvents the size up to which a box may always grow
 * @param windowStep how many new nodes each window takes in
 * @param windowOverlap how many nodes it keeps of the one before
 * @param repairStepsPerNode how long the windows' flow is repaired before it is thrown away
 * @param sparseness a sum is sparse if at most one event in so many changes it
 * @param rareness likewise for a sum that seldom changes
 */
record ClosureTuning(
    int sweepSamples,
    int boxEvents,
    int windowStep,
    int windowOverlap,
    int repairStepsPerNode,
    int sparseness,
    int rareness) {
  static final ClosureTuning DEFAULT = new ClosureTuning(1 << 15, 1 << 14, 4096, 2048, 8, 4, 128);
}
