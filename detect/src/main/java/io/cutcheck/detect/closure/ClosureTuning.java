package io.cutcheck.detect.closure;

/**
 * Sizes that change the time taken, and which of several witnesses is found, but no verdict.
 *
 * @param sweepSamples at about how many cuts the sweep is tried for a witness
 * @param boxEvents the size up to which a box may always grow
 * @param windowStep how many new nodes each window takes in
 * @param windowOverlap how many nodes it keeps of the one before
 * @param rareness a sum seldom changes if at most one event in so many changes it
 */
record ClosureTuning(
    int sweepSamples, int boxEvents, int windowStep, int windowOverlap, int rareness) {

  static final ClosureTuning DEFAULT = new ClosureTuning(1 << 15, 1 << 14, 4096, 2048, 128);
}
