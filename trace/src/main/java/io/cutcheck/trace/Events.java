package io.cutcheck.trace;

import java.util.Arrays;

/**
 * Numbers the events of a run from 0, process by process: those of process {@code p} are {@code
 * first(p)} up to {@code first(p + 1)}. A process's <em>state</em> is how many of its events are
 * done, so a cut is one state a process, as an {@code int[]}.
 */
public final class Events {
  private static final int BLOCK_BITS = 7;
  private static final int EVENTS_PER_PART = 1 << 15;
  private static final int EVENTS_PER_STRETCH = 128;
  private static final char MIXED = Character.MAX_VALUE;

  /** So few stay in the cache anyway, and whether a block is mixed would be hard to predict. */
  private static final int MOST_WITHOUT_BLOCKS = 1 << 17;

  private final int[] first;
  private final char[] processes;

  /** The process of each block of events that has only one. This table stays in the cache. */
  private final char[] blocks;

  public Events(int[] first) {
    this.first = first;
    this.processes = new char[first[first.length - 1]];
    this.blocks = new char[(processes.length >> BLOCK_BITS) + 1];
    Arrays.fill(blocks, MIXED);
    for (int process = 0; process < processCount(); process++) {
      Arrays.fill(processes, first[process], first[process + 1], (char) process);
      int end = first[process + 1] >> BLOCK_BITS;
      int start = Math.ceilDiv(first[process], 1 << BLOCK_BITS);
      if (processes.length > MOST_WITHOUT_BLOCKS) {
        Arrays.fill(blocks, Math.min(start, end), end, (char) process);
      }
    }
  }

  /** These events, and those of one more process. */
  Events withProcess(int eventCount) {
    int[] extended = Arrays.copyOf(first, first.length + 1);
    extended[first.length] = count() + eventCount;
    return new Events(extended);
  }

  public int processCount() {
    return first.length - 1;
  }

  public int count() {
    return processes.length;
  }

  public int countOf(int process) {
    return first[process + 1] - first[process];
  }

  /** The process's first event; the process count gives the total. */
  public int first(int process) {
    return first[process];
  }

  public int processOf(int event) {
    int process = blocks[event >> BLOCK_BITS];
    return process != MIXED ? process : processes[event];
  }

  /** The event's number in its log, from 1, which is also the state that it leads to. */
  public int numberOf(int event) {
    return event - first[processOf(event)] + 1;
  }

  /** The event with this number in the process's log. */
  public int event(int process, int number) {
    return first[process] + number - 1;
  }

  public boolean isIn(int event, int[] cut) {
    int process = processOf(event);
    return event - first[process] < cut[process];
  }

  /** Takes the events from one up to another, which are of one process. */
  @FunctionalInterface
  interface Stretch {
    void accept(int from, int to);
  }

  /**
   * Covers the events a like part of each log at a time, so that what is looked up by their times
   * mostly stays in the processor's cache.
   */
  void inStep(Stretch action) {
    int parts = count() / Math.max(EVENTS_PER_PART, EVENTS_PER_STRETCH * processCount()) + 1;
    for (long part = 0; part < parts; part++) {
      for (int process = 0; process < processCount(); process++) {
        action.accept(
            first[process] + (int) (countOf(process) * part / parts),
            first[process] + (int) (countOf(process) * (part + 1) / parts));
      }
    }
  }

  /** The cut in which every event is done. */
  public int[] fullCut() {
    int[] cut = new int[processCount()];
    Arrays.setAll(cut, this::countOf);
    return cut;
  }
}
