package io.cutcheck.trace;

import java.util.Arrays;

/**
 * Numbers the events of a run from 0, process by process: those of process {@code p} are {@code
 * first(p)} up to {@code first(p + 1)}. A process's <em>state</em> is how many of its events are
 * done, so a cut is one state a process, as an {@code int[]}.
 */
public final class Events {
  /** The table of blocks has at most two to this power entries, and so stays in the cache. */
  private static final int TABLE_BITS = 14;

  private final int[] first;
  private final int count;
  private final int blockBits;

  /** The process of the first event of each block of events. */
  private final char[] blocks;

  Events(int[] first) {
    this.first = first;
    this.count = first[first.length - 1];
    this.blockBits = Integer.SIZE - Integer.numberOfLeadingZeros(count >> TABLE_BITS);
    this.blocks = new char[Math.ceilDiv(count, 1 << blockBits)];
    for (int block = 0, process = 0; block < blocks.length; block++) {
      process = processFrom(process, block << blockBits);
      blocks[block] = (char) process;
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
    return count;
  }

  public int countOf(int process) {
    return first[process + 1] - first[process];
  }

  /** The process's first event; the process count gives the total. */
  public int first(int process) {
    return first[process];
  }

  public int processOf(int event) {
    return processFrom(blocks[event >> blockBits], event);
  }

  private int processFrom(int earliest, int event) {
    int process = earliest;
    while (event >= first[process + 1]) {
      process++;
    }
    return process;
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

  /** The cut in which every event is done. */
  public int[] fullCut() {
    int[] cut = new int[processCount()];
    Arrays.setAll(cut, this::countOf);
    return cut;
  }
}
