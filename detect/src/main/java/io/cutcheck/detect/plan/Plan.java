package io.cutcheck.detect.plan;

import java.util.List;

/**
 * How far the rules got with a question.
 *
 * @param methods the rules on which the conclusion rests, outermost first
 * @param tree all rules that were applied, whether or not they helped
 */
public record Plan(Conclusion conclusion, List<RuleEntry<?>> methods, List<PlanNode> tree) {}
