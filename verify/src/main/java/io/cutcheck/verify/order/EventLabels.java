package io.cutcheck.verify.order;

import java.util.Arrays;

/**
 * An integer for each event of some processes that is in some cuts of an interval and not in all.
 *
 * @param shift by process, what turns an event's number into its place among the labels
 */
record EventLabels(int[] labels, int[] shift) {
  static EventLabels of(CutInterval cuts, int[] members, int initial) {
    int[] shift = new int[cuts.lower().length];
    int size = 0;
    for (int process : members) {
      shift[process] = size - cuts.order().first(process) - cuts.lower()[process];
      size += cuts.width(process);
    }
    int[] labels = new int[size];
    Arrays.fill(labels, initial);
    return new EventLabels(labels, shift);
  }
}
