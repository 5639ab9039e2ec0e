package io.cutcheck.verify.order;

import io.cutcheck.query.meter.Meter;
import io.cutcheck.verify.limits.CheckerLimits;
import io.cutcheck.verify.limits.InvalidStep;
import io.cutcheck.verify.run.Run;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The {@link VectorClocks} of the groups that a plan names, by process. A group's clocks are
 * fetched when two of its members are first compared. For one thread.
 */
public final class GroupClocks {
  private final RunClocks clocks;
  private final Meter meter;

  // By process: its group or null, its number there, and once fetched their clocks.
  private final int[][] groupOf;
  private final int[] memberOf;
  private final OwnClocks[] vectors;

  /** One member's part of its group's clocks, with all that a lookup needs one load away. */
  private record OwnClocks(
      VectorClocks group, int[] entries, int start, int width, int[][] limits) {}

  /**
   * Groups whose clocks would take too much memory are left out.
   *
   * @throws InvalidStep unless the groups are disjoint, ascending sets of the run's processes
   */
  GroupClocks(RunClocks clocks, List<int[]> groups, Meter meter) {
    Run run = clocks.run();
    this.clocks = clocks;
    this.meter = meter;
    this.groupOf = new int[run.processes()][];
    this.memberOf = new int[groupOf.length];
    this.vectors = new OwnClocks[groupOf.length];
    Arrays.fill(memberOf, -1);
    long room = CheckerLimits.scaled(CheckerLimits.CLOCK_ENTRIES, run);
    for (int[] group : groups) {
      long needed = 0;
      for (int member = 0, last = -1; member < group.length; last = group[member++]) {
        int process = group[member];
        if (process <= last || process >= memberOf.length || memberOf[process] >= 0) {
          throw new InvalidStep(
              "the plan's groups are not disjoint, ascending sets of the run's processes");
        }
        memberOf[process] = member;
        needed += 2L * (run.length(process) + 1) * group.length;
      }
      if (needed <= room) {
        room -= needed;
        IntStream.of(group).forEach(process -> groupOf[process] = group);
      }
    }
  }

  /** Whether the two have clocks together. Only then may the other methods be asked about them. */
  public boolean areGrouped(int process, int other) {
    int[] group = groupOf[process];
    if (group == null || group != groupOf[other]) {
      return false;
    }
    if (vectors[process] == null) {
      fetch(group);
    }
    return true;
  }

  private void fetch(int[] group) {
    VectorClocks fetched = clocks.ofGroup(group, meter);
    for (int process : group) {
      vectors[process] =
          new OwnClocks(
              fetched,
              fetched.entries,
              fetched.firstRow[memberOf[process]] * group.length,
              group.length,
              new int[group.length][]);
    }
  }

  /** The last state of the other process that this state needs. */
  public int leastBeside(int process, int state, int other) {
    OwnClocks own = vectors[process];
    return own.entries[own.start + state * own.width + memberOf[other]];
  }

  /**
   * For some rows, raises a state of the second process to the last that the first one's state
   * needs.
   */
  public void raise(
      int[] rows, int count, int[] processes, int[] states, int[] others, int[] least) {
    for (int i = 0; i < count; i++) {
      int row = rows[i];
      least[row] = Math.max(least[row], leastBeside(processes[row], states[row], others[row]));
    }
  }

  /** Lowers it to the last that needs no later state than the first one's. */
  public void lower(
      int[] rows, int count, int[] processes, int[] states, int[] others, int[] greatest) {
    for (int i = 0; i < count; i++) {
      int row = rows[i];
      int[] known = vectors[processes[row]].limits[memberOf[others[row]]];
      int[] limits = known != null ? known : fetchLimits(processes[row], others[row]);
      greatest[row] = Math.min(greatest[row], limits[states[row]]);
    }
  }

  private int[] fetchLimits(int process, int other) {
    OwnClocks own = vectors[process];
    return own.limits[memberOf[other]] = own.group.limits(memberOf[process], memberOf[other]);
  }
}
