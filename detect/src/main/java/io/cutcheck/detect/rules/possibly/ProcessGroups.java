package io.cutcheck.detect.rules.possibly;

import io.cutcheck.detect.formula.Dependencies;
import io.cutcheck.detect.formula.Formula;
import io.cutcheck.detect.formula.FormulaFactory;
import io.cutcheck.detect.pair.Intervals;
import io.cutcheck.detect.plan.PlanningContext;
import io.cutcheck.trace.Events;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** Sorts the disjuncts of a formula into groups that share no process, by union-find. */
final class ProcessGroups {
  /** A group is worth its own order if it has at most this share of the processes. */
  private static final int SMALL_SHARE = 8;

  /** So many are always few enough, as long as there are twice as many. */
  private static final int FEW_PROCESSES = 8;

  /** The processes ascend. */
  record Group(int[] processes, List<Formula> disjuncts) {}

  private final int[] parents;
  private final int[] sizeOfRoot;

  private ProcessGroups(Events events) {
    parents = IntStream.range(0, events.processCount()).toArray();
    sizeOfRoot = new int[parents.length];
    Arrays.fill(sizeOfRoot, 1);
  }

  /** Empty unless all groups are small and read no messages, and one has several processes. */
  static List<Group> of(PossiblyGoal goal, PlanningContext context) {
    List<Formula> disjuncts = FormulaFactory.disjuncts(goal.formula());
    if (disjuncts.stream().allMatch(Intervals::canHold)) {
      return List.of();
    }
    Events events = goal.order().events();
    int all = events.processCount();
    int most = Math.max(all / SMALL_SHARE, Math.min(all / 2, FEW_PROCESSES));
    ProcessGroups sets = new ProcessGroups(events);
    IntArrayList firstProcesses = new IntArrayList();
    BitSet mentioned = new BitSet();
    for (Formula disjunct : disjuncts) {
      Dependencies dependencies = Dependencies.of(disjunct, context.trace(), context.meter());
      int[] processes = dependencies.processes();
      if (dependencies.readsMessages() || processes.length == 0 || sets.join(processes) > most) {
        return List.of();
      }
      firstProcesses.add(processes[0]);
      Arrays.stream(processes).forEach(mentioned::set);
    }
    Map<Integer, IntArrayList> members = new LinkedHashMap<>();
    mentioned.stream()
        .forEach(p -> members.computeIfAbsent(sets.root(p), _ -> new IntArrayList()).add(p));
    Map<Integer, Group> groups = new LinkedHashMap<>();
    members.forEach(
        (root, its) -> groups.put(root, new Group(its.toIntArray(), new ArrayList<>())));
    for (int i = 0; i < disjuncts.size(); i++) {
      groups.get(sets.root(firstProcesses.getInt(i))).disjuncts().add(disjuncts.get(i));
    }
    return List.copyOf(groups.values());
  }

  /** Puts the processes into one group, and returns how many it has. */
  private int join(int[] processes) {
    int root = root(processes[0]);
    for (int process : processes) {
      int other = root(process);
      if (other != root) {
        parents[other] = root;
        sizeOfRoot[root] += sizeOfRoot[other];
      }
    }
    return sizeOfRoot[root];
  }

  private int root(int process) {
    while (parents[process] != process) {
      parents[process] = parents[parents[process]];
      process = parents[process];
    }
    return process;
  }
}
