package io.cutcheck.detect.linear;

import io.cutcheck.detect.formula.LinearConstraint;
import io.cutcheck.detect.formula.StepFunction;
import io.cutcheck.detect.order.MovingCut;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Optional;

/**
 * Finds the least cut at which linear predicates all hold (Garg and Waldecker 1994; Chase and Garg
 * 1998) or, falling, the greatest for post-linear ones. While one is false, some process is
 * <em>forbidden</em>: no cut further on satisfies it with that process where it is, so it moves.
 * The frontier never passes a satisfying cut and never turns back, so the cost is linear.
 *
 * <p>A sum qualifies if all its parts but one can only get worse: that one's process is forbidden.
 * A local condition is the case with no other parts.
 */
final class StateElimination {
  private static final class Rule {
    long surplus;
    Part free;
    boolean queued = true;
  }

  private static final class Part {
    final Rule rule;
    final StepFunction steps;
    int step;

    Part(Rule rule, StepFunction steps, int step) {
      this.rule = rule;
      this.steps = steps;
      this.step = step;
    }
  }

  private final MovingCut frontier;
  private final List<List<Part>> partsOfProcess = new ArrayList<>();
  private final Deque<Rule> doubtful = new ArrayDeque<>();

  private StateElimination(MovingCut frontier, int processes) {
    this.frontier = frontier;
    for (int process = 0; process < processes; process++) {
      partsOfProcess.add(new ArrayList<>());
    }
  }

  static boolean accepts(LinearConstraint linear, boolean rising) {
    return !linear.exact()
        && linear.parts().stream().filter(part -> canImprove(part, rising)).limit(2).count() < 2;
  }

  static Optional<int[]> firstCut(MovingCut frontier, int processes, List<LinearConstraint> rules) {
    StateElimination elimination = new StateElimination(frontier, processes);
    rules.forEach(elimination::add);
    return elimination.run() ? Optional.of(frontier.cut()) : Optional.empty();
  }

  private static boolean canImprove(StepFunction part, boolean rising) {
    return rising ? !part.neverRises() : !part.neverFalls();
  }

  private void add(LinearConstraint linear) {
    Rule rule = new Rule();
    rule.surplus = -linear.bound();
    for (StepFunction steps : linear.parts()) {
      Part part = new Part(rule, steps, steps.stepAt(frontier.state(steps.process())));
      rule.surplus += steps.value(part.step);
      partsOfProcess.get(steps.process()).add(part);
      if (canImprove(steps, frontier.isRising())) {
        rule.free = part;
      }
    }
    doubtful.add(rule);
  }

  private boolean run() {
    while (!frontier.isStuck()) {
      Rule rule = doubtful.poll();
      if (rule != null) {
        rule.queued = false;
        if (rule.surplus < 0 && !moveForbidden(rule)) {
          return false;
        }
      } else {
        int moved = frontier.settleNext();
        if (moved == MovingCut.SETTLED) {
          return true;
        }
        partsOfProcess.get(moved).forEach(this::catchUp);
      }
    }
    return false;
  }

  /** The other parts may be out of date, but then they are only worse than the surplus says. */
  private boolean moveForbidden(Rule rule) {
    if (rule.free == null) {
      return false;
    }
    StepFunction steps = rule.free.steps;
    long needed = steps.value(rule.free.step) - rule.surplus;
    int direction = frontier.isRising() ? 1 : -1;
    for (int step = rule.free.step; step >= 0 && step < steps.size(); step += direction) {
      if (steps.value(step) >= needed) {
        frontier.moveTo(steps.process(), direction > 0 ? steps.start(step) : steps.end(step) - 1);
        return true;
      }
    }
    return false;
  }

  private void catchUp(Part part) {
    int state = frontier.state(part.steps.process());
    int step = part.steps.stepAt(state, part.step);
    Rule rule = part.rule;
    rule.surplus += part.steps.value(step) - part.steps.value(part.step);
    part.step = step;
    if (rule.surplus < 0 && !rule.queued) {
      rule.queued = true;
      doubtful.add(rule);
    }
  }
}
