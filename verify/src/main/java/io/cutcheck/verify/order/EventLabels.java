package io.cutcheck.verify.order;

import java.util.Arrays;

/**
 * An integer for each event of some processes that is in some cuts of an interval and not in all.
 */
final class EventLabels {
  final int[] labels;

  /** By process, what turns an event's number into its place in {@link #labels}. */
  final int[] shift;

  EventLabels(CutInterval cuts, int[] members, int initial) {
    shift = new int[cuts.lower().length];
    int size = 0;
    for (int process : members) {
      shift[process] = size - cuts.order().first(process) - cuts.lower()[process];
      size += cuts.width(process);
    }
    labels = new int[size];
    if (initial != 0) {
      Arrays.fill(labels, initial);
    }
  }
}
