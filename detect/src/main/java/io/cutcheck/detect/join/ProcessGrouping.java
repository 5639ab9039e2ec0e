package io.cutcheck.detect.join;

import io.cutcheck.detect.formula.StepFunction;
import io.cutcheck.detect.join.algebra.BoundName;
import io.cutcheck.detect.join.algebra.ConjunctiveQuery;
import io.cutcheck.detect.join.algebra.Scalar;
import io.cutcheck.detect.join.algebra.StateTerm;
import io.cutcheck.detect.join.causality.ProcessPartition;
import io.cutcheck.detect.join.column.ColumnStore;
import io.cutcheck.detect.join.column.StepColumn;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntFunction;

/**
 * Finds the groups of processes that a query relates among themselves, such as the replicas of each
 * shard. Any grouping is sound; a good one lets the groups' clocks do most of the pruning.
 */
final class ProcessGrouping {
  private ProcessGrouping() {}

  /** By the constants that the query equates between processes; else one group of all it names. */
  static List<int[]> of(ConjunctiveQuery query, ColumnStore columns) {
    int[] processes =
        query
            .parts()
            .flatMap(part -> part.states().stream())
            .map(StateTerm::name)
            .filter(BoundName::isState)
            .distinct()
            .flatMapToInt(name -> Arrays.stream(name.processes()))
            .distinct()
            .sorted()
            .toArray();
    if (processes.length <= ProcessPartition.LARGEST_GROUP / 2) {
      return List.of(processes);
    }
    List<int[]> best = List.of(processes);
    for (Scalar link : query.parts().filter(ProcessGrouping::equatesOneValue).toList()) {
      Scalar value = link.operands().getFirst();
      List<int[]> groups = byValue(processes, columns.columnsOf(value));
      best = coverage(groups) > coverage(best) ? groups : best;
    }
    return best;
  }

  private static boolean equatesOneValue(Scalar part) {
    return ConjunctiveQuery.isLink(part)
        && part.operands().stream().allMatch(side -> ColumnStore.onlyState(side).isPresent())
        && ColumnStore.shapeOf(part.operands().getFirst())
            .equals(ColumnStore.shapeOf(part.operands().getLast()));
  }

  /** A value that is set once, by some early event, counts as a constant. */
  private static List<int[]> byValue(int[] processes, IntFunction<StepColumn> values) {
    Map<Long, IntArrayList> groups = new TreeMap<>();
    for (int process : processes) {
      StepFunction value = values.apply(process).steps();
      if (value.size() > 2) {
        return List.of();
      }
      groups.computeIfAbsent(value.value(value.size() - 1), _ -> new IntArrayList()).add(process);
    }
    return groups.values().stream().map(IntArrayList::toIntArray).toList();
  }

  /** How many pairs of processes get clocks. */
  private static int coverage(List<int[]> groups) {
    return groups.stream()
        .mapToInt(group -> group.length)
        .filter(size -> size <= ProcessPartition.LARGEST_GROUP)
        .map(size -> size * (size - 1))
        .sum();
  }
}
