package io.cutcheck.detect.plan;

import io.cutcheck.query.meter.Meter;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** Applies the table's rules to the goals of one question, in order, and records what they did. */
final class RuleDriver {
  /** A rule that found nothing in fewer steps, and had no subgoals, is left out of the tree. */
  private static final long LEAST_STEPS_SHOWN = 100_000;

  /** A rule that is being applied, with what its subgoals have come to. */
  private static final class Frame {
    final List<PlanNode> children = new ArrayList<>(0);
    final Set<RuleEntry<?>> refutedBy = new LinkedHashSet<>(0);
    Set<RuleEntry<?>> lastFoundBy = Set.of();
    Class<?> lastFound;

    /**
     * A refutation rests on all refuted subgoals, and any other finding on the last of its kind.
     */
    Set<RuleEntry<?>> methodsBehind(Finding finding) {
      boolean refutation =
          finding instanceof Finding.Refuted
              || finding instanceof Finding.Avoided avoided && avoided.neverTrue().isPresent();
      if (lastFound == finding.getClass()) {
        return lastFoundBy;
      }
      return refutation ? refutedBy : Set.of();
    }

    void subgoalEnded(Finding finding, Set<RuleEntry<?>> methods) {
      if (finding instanceof Finding.Refuted) {
        refutedBy.addAll(methods);
      } else {
        lastFound = finding.getClass();
        lastFoundBy = methods;
      }
    }
  }

  private final List<RuleEntry<?>> table;
  private final Meter meter;
  private Frame current = new Frame();

  RuleDriver(List<RuleEntry<?>> table, Meter meter) {
    this.table = table;
    this.meter = meter;
  }

  Finding solve(Goal goal, PlanningContext context) {
    for (RuleEntry<?> entry : table) {
      if (entry.goalType() == goal.getClass()) {
        Optional<Finding> finding = apply(entry, goal, context);
        if (finding.isPresent()) {
          return finding.get();
        }
      }
    }
    return goal.undecided();
  }

  Plan planFor(Finding finding) {
    return new Plan(finding, List.copyOf(current.methodsBehind(finding)), current.children);
  }

  private Optional<Finding> apply(RuleEntry<?> entry, Goal goal, PlanningContext context) {
    Frame parent = current;
    Frame frame = new Frame();
    long before = meter.used();
    String result = "stopped at a limit";
    boolean applied = true;
    current = frame;
    try {
      Optional<Finding> finding = entry.applyTo(goal, context);
      applied = finding.isPresent();
      result = applied ? PlanNode.resultOf(finding.get()) : "no answer";
      if (applied) {
        Set<RuleEntry<?>> behind = frame.methodsBehind(finding.get());
        Set<RuleEntry<?>> methods =
            new LinkedHashSet<>(entry.isMethod() || behind.isEmpty() ? Set.of(entry) : Set.of());
        methods.addAll(behind);
        parent.subgoalEnded(finding.get(), methods);
      }
      return finding;
    } finally {
      current = parent;
      long steps = meter.used() - before;
      if (applied || steps >= LEAST_STEPS_SHOWN || !frame.children.isEmpty()) {
        new PlanNode(entry, result, steps, frame.children).addTo(parent.children);
      }
    }
  }
}
