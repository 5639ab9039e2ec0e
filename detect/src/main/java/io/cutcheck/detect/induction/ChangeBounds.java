package io.cutcheck.detect.induction;

import io.cutcheck.detect.range.Range;
import io.cutcheck.detect.search.program.NodeOperator;
import io.cutcheck.detect.search.program.ProgramNodes;
import io.cutcheck.query.meter.Meter;
import java.util.Arrays;
import java.util.function.IntFunction;

/**
 * Bounds a node before the present event, after it, and the change between the two, at all cuts of
 * the box. Each is worked out when it is first asked for. Where no cell varies, each is exact.
 */
final class ChangeBounds {
  private static final Range ZERO = Range.of(0);
  private static final int WORK_PER_OPERAND = 6;

  // What is remembered of a node, at these offsets.
  private static final int BEFORE = 0;
  private static final int AFTER = 1;
  private static final int CHANGE = 2;
  private static final int KINDS = 3;

  private final CellGraph graph;
  private final ProgramNodes nodes;
  private final ChangeMarks marks;
  private final InductionBox box;
  private final Meter meter;
  private final NodeSet known;
  private final IntFunction<Range> before = this::before;
  private final IntFunction<Range> after = this::after;
  private Range[] ranges = new Range[64 * KINDS];

  ChangeBounds(CellGraph graph, ChangeMarks marks, InductionBox box, Meter meter) {
    this.graph = graph;
    this.nodes = graph.nodes;
    this.marks = marks;
    this.box = box;
    this.meter = meter;
    this.known = new NodeSet(nodes.count());
  }

  /** Call this whenever the box has changed. */
  void forget() {
    known.clear();
  }

  Range before(int node) {
    return marks.isMarked(node) ? remembered(node, BEFORE) : after(node);
  }

  Range after(int node) {
    return remembered(node, AFTER);
  }

  Range change(int node) {
    return marks.isMarked(node) ? remembered(node, CHANGE) : ZERO;
  }

  /** The change of a condition that is known to have been false. */
  Range rise(int node) {
    return change(node).greatest() <= 0 ? ZERO : after(node);
  }

  /** Whether a maximum or minimum has its other operand's value, both before and after. */
  boolean isOutdone(int extreme, int index) {
    boolean greatest = nodes.op(extreme) == NodeOperator.GREATEST;
    int lesser = nodes.operand(extreme, greatest ? index : 1 - index);
    int greater = nodes.operand(extreme, greatest ? 1 - index : index);
    return before(lesser).greatest() <= before(greater).least()
        && after(lesser).greatest() <= after(greater).least();
  }

  private Range remembered(int node, int kind) {
    int place = known.placeOf(node);
    if (place == NodeSet.ABSENT) {
      place = known.add(node);
      if (KINDS * place == ranges.length) {
        ranges = Arrays.copyOf(ranges, 2 * ranges.length);
      }
      Arrays.fill(ranges, KINDS * place, KINDS * (place + 1), null);
    }
    Range range = ranges[KINDS * place + kind];
    if (range == null) {
      range = kind == CHANGE ? workOutChange(node) : workOutValue(node, kind);
      ranges[KINDS * place + kind] = range;
    }
    return range;
  }

  private Range workOutValue(int node, int when) {
    meter.charge(WORK_PER_OPERAND * (1L + nodes.firstOperand(node + 1) - nodes.firstOperand(node)));
    if (nodes.op(node) != NodeOperator.INPUT) {
      return nodes.bound(node, when == BEFORE ? before : after);
    }
    if (graph.cell(node) == null) {
      return Range.of(nodes.constant(node));
    }
    return when == BEFORE
        ? Range.of(graph.cell(node).value(graph.step(node) - 1))
        : box.rangeOf(node);
  }

  private Range workOutChange(int node) {
    if (nodes.op(node) == NodeOperator.SUM) {
      Range total = ZERO;
      for (int link = marks.firstLink(node); link != ChangeMarks.END; link = marks.nextLink(link)) {
        meter.charge(WORK_PER_OPERAND);
        total = total.plus(change(marks.addend(link)).times(marks.factor(link)));
      }
      return total;
    }
    Range byOperands = nodes.op(node) == NodeOperator.INPUT ? Range.ALL : byOperands(node);
    return byOperands.isSingle() ? byOperands : byOperands.meet(after(node).minus(before(node)));
  }

  /** What the operands' changes say. That is often exact where their values are far from it. */
  private Range byOperands(int node) {
    int left = nodes.operand(node, 0);
    int right = nodes.operandAt(nodes.firstOperand(node + 1) - 1);
    return switch (nodes.op(node)) {
      case PRODUCT -> times(change(left), after, right).plus(times(change(right), before, left));
      case GREATEST, LEAST -> ofExtreme(node, left, right);
      case CHOICE -> ofChoice(left, nodes.operand(node, 1), right);
      case LESS, AT_MOST -> {
        Range gain = change(right).minus(change(left));
        yield new Range(gain.least() < 0 ? -1 : 0, gain.greatest() > 0 ? 1 : 0);
      }
      case EQUAL, NOT_EQUAL -> change(right).minus(change(left)).isZero() ? ZERO : Range.ALL;
      default -> change(left).isZero() ? ZERO : Range.ALL;
    };
  }

  private static Range times(Range change, IntFunction<Range> value, int factor) {
    return change.isZero() ? ZERO : change.times(value.apply(factor));
  }

  private Range ofExtreme(int node, int left, int right) {
    Range either = change(left).join(change(right));
    if (either.isSingle()) {
      return either;
    }
    return isOutdone(node, 0) ? change(right) : isOutdone(node, 1) ? change(left) : either;
  }

  private Range ofChoice(int condition, int then, int otherwise) {
    if (!change(condition).isZero()) {
      return Range.ALL;
    }
    Range either = change(then).join(change(otherwise));
    return either.isSingle() || !after(condition).isSingle()
        ? either
        : change(after(condition).isZero() ? otherwise : then);
  }
}
