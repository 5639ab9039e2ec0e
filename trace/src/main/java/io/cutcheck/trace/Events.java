package io.cutcheck.trace;

import java.util.Arrays;

/**
 * Numbers the events of a run from 0, process by process: those of process {@code p} are {@code
 * first(p)} up to {@code first(p + 1)}. A process's <em>state</em> is how many of its events are
 * done, so a cut is one state a process, as an {@code int[]}.
 */
public final class Events {
  private final int[] first;
  private final char[] processes;

  Events(int[] first) {
    this.first = first;
    this.processes = new char[first[first.length - 1]];
    for (int process = 0; process < processCount(); process++) {
      Arrays.fill(processes, first[process], first[process + 1], (char) process);
    }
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
    return processes[event];
  }

  /** The event's number in its log, from 1, which is also the state that it leads to. */
  public int numberOf(int event) {
    return event - first[processes[event]] + 1;
  }

  /** The event with this number in the process's log. */
  public int event(int process, int number) {
    return first[process] + number - 1;
  }

  public boolean isIn(int event, int[] cut) {
    return numberOf(event) <= cut[processes[event]];
  }

  /** The cut in which every event is done. */
  public int[] fullCut() {
    int[] cut = new int[processCount()];
    Arrays.setAll(cut, this::countOf);
    return cut;
  }
}
