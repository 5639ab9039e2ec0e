package io.cutcheck.detect.induction;

import io.cutcheck.detect.formula.Linearizer;
import io.cutcheck.detect.formula.StepFunction;
import io.cutcheck.detect.formula.Term;
import io.cutcheck.detect.order.EventOrder;
import io.cutcheck.detect.order.RadixSort;
import io.cutcheck.detect.range.Range;
import io.cutcheck.detect.search.program.FormulaCompiler;
import io.cutcheck.detect.search.program.ProgramNodes;
import io.cutcheck.query.meter.Meter;
import io.cutcheck.trace.Events;
import it.unimi.dsi.fastutil.objects.ObjectArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Some sums as one graph of nodes whose inputs are <em>cells</em>: step functions of one process
 * each. It follows a sweep over the events, so each cell knows its step at the sweep's frontier.
 */
final class CellGraph {
  private static final int WORK_PER_NODE = 20;
  private static final int WORK_PER_CHANGE = 4;

  /** A copy of a shorter cell costs less than finding out that it is one. */
  private static final int LEAST_STEPS_SHARED = 8;

  final ProgramNodes nodes;
  private final Events events;
  private final int[] roots;

  /** By node; null for any but a cell. */
  private final StepFunction[] cells;

  private final int[] steps;

  CellGraph(List<Term> sums, Events events, Linearizer linearizer, Meter meter) {
    this.events = events;
    Compilation compilation = new Compilation(linearizer, meter);
    this.roots = sums.stream().mapToInt(compilation.compiler::newSum).toArray();
    this.nodes = compilation.nodes.build();
    this.cells = compilation.cells.toArray(new StepFunction[nodes.count()]);
    this.steps = new int[nodes.count()];
    meter.charge((long) WORK_PER_NODE * nodes.count());
  }

  /** Which of the sums a node without users is. */
  int sumOf(int root) {
    return Arrays.binarySearch(roots, root);
  }

  /** Null unless the node is a cell. */
  StepFunction cell(int node) {
    return cells[node];
  }

  /** The cell's step at the frontier. */
  int step(int cell) {
    return steps[cell];
  }

  /** The event that makes the cell's next step. */
  int nextEvent(int cell) {
    return events.event(cells[cell].process(), cells[cell].start(steps[cell] + 1));
  }

  void advance(int cell) {
    steps[cell]++;
  }

  /** A cell for each step of each cell, in the order of the events that make those steps. */
  int[] changesInOrder(EventOrder order, Meter meter) {
    long count = Arrays.stream(cells).mapToLong(cell -> cell == null ? 0 : cell.size() - 1).sum();
    meter.charge(WORK_PER_CHANGE * count);
    int[] ranks = order.ranks();
    long[] changes = new long[Math.toIntExact(count)];
    for (int node = 0, next = 0; node < cells.length; node++) {
      StepFunction cell = cells[node];
      for (int step = 1; cell != null && step < cell.size(); step++) {
        long rank = ranks[events.event(cell.process(), cell.start(step))];
        changes[next++] = rank << Integer.SIZE | node;
      }
    }
    return RadixSort.lowHalvesByHigh(changes, events.count());
  }

  /** Makes each step function a cell, and messages in flight a sum of cells. */
  private static final class Compilation implements FormulaCompiler.Inputs {
    final ProgramNodes.Builder nodes = new ProgramNodes.Builder();
    final ObjectArrayList<StepFunction> cells = new ObjectArrayList<>();
    final FormulaCompiler compiler;
    private final Linearizer linearizer;

    Compilation(Linearizer linearizer, Meter meter) {
      this.linearizer = linearizer;
      this.compiler = new FormulaCompiler(nodes, this, meter);
    }

    @Override
    public boolean merges(Term leaf) {
      return false;
    }

    @Override
    public boolean shares(StepFunction leaf) {
      return leaf.size() >= LEAST_STEPS_SHARED;
    }

    @Override
    public int add(long constant, List<Term.Addend> leaves) {
      Term leaf = leaves.getFirst().term();
      if (!(leaf instanceof StepFunction cell)) {
        return compiler.newSum(linearizer.withoutMessages(leaf));
      }
      cells.size(nodes.next());
      cells.add(cell);
      return nodes.input(cell.value(0), Range.ALL);
    }
  }
}
