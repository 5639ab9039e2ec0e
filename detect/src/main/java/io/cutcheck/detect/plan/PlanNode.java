package io.cutcheck.detect.plan;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;

/**
 * A node of the tree of rules that were applied to a question. Applications of one rule with one
 * result, below one parent, share a node, so the tree stays small however many cases there are.
 */
public final class PlanNode {
  private final String rule;
  private final String summary;
  private final String result;
  private final List<PlanNode> children;
  private long times = 1;
  private long steps;

  PlanNode(RuleEntry<?> entry, String result, long steps, List<PlanNode> children) {
    this.rule = entry.name();
    this.summary = entry.summary();
    this.result = result;
    this.steps = steps;
    this.children = children;
  }

  static String resultOf(Conclusion conclusion) {
    return switch (conclusion) {
      case Conclusion.Peak _ -> "measured";
      case Conclusion.Witness _ -> "witness";
      case Conclusion.Refuted _ -> "refuted";
      case Conclusion.Unavoidable _ -> "unavoidable";
      case Conclusion.Avoided _ -> "avoided";
      case Conclusion.Open _ -> "left open";
      case Conclusion.TooLarge _ -> "too large";
    };
  }

  void addTo(List<PlanNode> siblings) {
    for (PlanNode sibling : siblings) {
      if (sibling.rule.equals(rule) && sibling.result.equals(result)) {
        sibling.times += times;
        sibling.steps += steps;
        children.forEach(child -> child.addTo(sibling.children));
        return;
      }
    }
    siblings.add(this);
  }

  /** A line for this rule and for each below it, indented by depth. */
  public List<String> lines() {
    String often = times == 1 ? "" : String.format(Locale.ROOT, " %,d times", times);
    List<String> lines = new ArrayList<>();
    lines.add(
        String.format(
            Locale.ROOT, "%s: %s (%s%s, %,d steps)", rule, summary, result, often, steps));
    children.forEach(child -> child.lines().forEach(line -> lines.add("  " + line)));
    return lines;
  }
}
