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
  private final VectorClocks[] vectors;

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
    this.vectors = new VectorClocks[groupOf.length];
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
      vectors[process] = fetched;
    }
  }

  /** The last state of the other process that this state needs. */
  public int leastBeside(int process, int state, int other) {
    VectorClocks group = vectors[process];
    return group
        .entries[(group.firstRow[memberOf[process]] + state) * group.width + memberOf[other]];
  }

  /** The last state of the other process that needs no later state than this. */
  public int greatestBeside(int process, int state, int other) {
    return vectors[process].limits(memberOf[process], memberOf[other])[state];
  }
}
