package io.cutcheck.detect.induction;

import io.cutcheck.detect.search.program.NodeOperator;
import io.cutcheck.detect.search.program.ProgramNodes;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;

/** Finds the cells that vary in the box, and so keep a node's change from being known. */
final class VaryingCells {
  private final ProgramNodes nodes;
  private final ChangeMarks marks;
  private final ChangeBounds bounds;

  /** Has node n once its change has been looked into, and n plus the count once its value has. */
  private final NodeSet visited;

  private final IntArrayList found = new IntArrayList();

  VaryingCells(ProgramNodes nodes, ChangeMarks marks, ChangeBounds bounds) {
    this.nodes = nodes;
    this.marks = marks;
    this.bounds = bounds;
    this.visited = new NodeSet(2 * nodes.count());
  }

  /** Those nearest to what has changed come first. The list is good until the next call. */
  IntList behind(int node) {
    found.clear();
    visited.clear();
    addForChange(node);
    if (found.isEmpty()) {
      addForValue(node);
    }
    return found;
  }

  private void addForChange(int node) {
    if (bounds.change(node).isSingle() || !visit(node)) {
      return;
    }
    if (nodes.op(node) == NodeOperator.SUM) {
      for (int link = marks.firstLink(node); link != ChangeMarks.END; link = marks.nextLink(link)) {
        addForChange(marks.addend(link));
      }
      return;
    }
    for (int slot = nodes.firstOperand(node); slot < nodes.firstOperand(node + 1); slot++) {
      addForChange(nodes.operandAt(slot));
    }
    addForValue(node);
  }

  private void addForValue(int node) {
    if (bounds.before(node).isSingle() && bounds.after(node).isSingle()
        || !visit(nodes.count() + node)) {
      return;
    }
    if (nodes.op(node) == NodeOperator.INPUT) {
      found.add(node);
    }
    for (int index = 0; index < nodes.firstOperand(node + 1) - nodes.firstOperand(node); index++) {
      if (matters(node, index)) {
        addForValue(nodes.operand(node, index));
      }
    }
  }

  private boolean matters(int node, int index) {
    return switch (nodes.op(node)) {
      case GREATEST, LEAST -> !bounds.isOutdone(node, index);
      case CHOICE -> {
        int condition = nodes.operand(node, 0);
        var either = bounds.before(condition).join(bounds.after(condition));
        yield index == 0 || (index == 1 ? either.greatest() > 0 : either.least() == 0);
      }
      default -> true;
    };
  }

  private boolean visit(int key) {
    boolean isNew = visited.placeOf(key) == NodeSet.ABSENT;
    if (isNew) {
      visited.add(key);
    }
    return isNew;
  }
}
