package io.cutcheck.query;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;

/** An order in which all of a run's events can happen: so many events of each process in turn. */
public final class Schedule {
  private final int[] processes;
  private final int[] lengths;

  private Schedule(int[] processes, int[] lengths) {
    this.processes = processes;
    this.lengths = lengths;
  }

  /** One event of each of these processes, one after another. The array is used up. */
  public static Schedule ofSteps(int[] steps) {
    int[] ends = new int[steps.length];
    int turn = -1;
    for (int step = 0, last = -1; step < steps.length; step++) {
      int process = steps[step];
      turn += Integer.signum(process ^ last) & 1;
      steps[turn] = last = process;
      ends[turn] = step + 1;
    }
    int[] lengths = new int[turn + 1];
    for (int at = 0, start = 0; at < lengths.length; start = ends[at++]) {
      lengths[at] = ends[at] - start;
    }
    return new Schedule(Arrays.copyOf(steps, lengths.length), lengths);
  }

  public int turns() {
    return processes.length;
  }

  public int process(int turn) {
    return processes[turn];
  }

  /** How many events the turn runs. */
  public int length(int turn) {
    return lengths[turn];
  }

  /** Collects turns, joining neighbours of one process. */
  public static final class Builder {
    private final IntArrayList processes;
    private final IntArrayList lengths;

    public Builder() {
      this(0);
    }

    /** With room for so many turns. */
    public Builder(int turns) {
      processes = new IntArrayList(turns);
      lengths = new IntArrayList(turns);
    }

    public Builder run(int process, int events) {
      int last = processes.size() - 1;
      if (last >= 0 && processes.getInt(last) == process) {
        lengths.set(last, Math.addExact(lengths.getInt(last), events));
      } else if (events != 0) {
        processes.add(process);
        lengths.add(events);
      }
      return this;
    }

    public Schedule build() {
      return new Schedule(processes.toIntArray(), lengths.toIntArray());
    }
  }
}
