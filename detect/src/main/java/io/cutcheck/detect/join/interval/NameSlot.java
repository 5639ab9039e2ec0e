package io.cutcheck.detect.join.interval;

/**
 * Where a batch keeps what a name is bound to: a message, a key, or a range of states.
 *
 * @param level that of the aggregate which may split the range; 0 for the join itself
 * @param followsCut whether the range is only what the windows imply, so that the way to narrow it
 *     is to split the cuts
 * @param single whether every range has just one state
 */
public record NameSlot(int slot, int level, boolean followsCut, boolean single) {}
