package io.cutcheck.detect.bind;

import io.cutcheck.detect.formula.Term;
import io.cutcheck.query.Expr;
import io.cutcheck.query.Expr.Fold;
import io.cutcheck.query.Glob;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;

/**
 * Writes out an aggregate over processes or over pairs of them. Where it can, it visits only the
 * one process whose name is asked for, or the {@link KeyHolders}.
 */
final class ProcessLoop extends AggregateLoop {
  private static final int WORK_PER_MEMBER = 20;

  private final int[] processes;

  /** The second name of a pair; null for single processes. */
  private final BindingScope.Slot second;

  /** The name that a member must have; null if none is required. */
  private final Supplier<Term> requiredName;

  private final KeyHolders holders;

  ProcessLoop(ExpressionTranslator translator, Expr.Aggregate aggregate, Glob glob) {
    super(translator, aggregate);
    List<String> names = aggregate.domain().names();
    this.processes = translator.schema.matching(glob);
    this.second = names.size() > 1 ? translator.scope.find(names.getLast()) : null;
    this.holders = second == null ? new KeyHolders(translator, aggregate, processes) : null;
    this.requiredName =
        RequiredEquality.forLookup(
                aggregate,
                side ->
                    second == null
                        && side instanceof Expr.NameOf
                        && FreeNames.mention(side, slot.name))
            .map(equality -> translator.operand(equality.other(), equality.side()))
            .orElse(null);
  }

  @Override
  void addMembers(Accumulator result) {
    if (requiredName != null && requiredName.get() instanceof Term.Constant(long code)) {
      int named = translator.values.processNamed(code);
      visit(Arrays.binarySearch(processes, named) < 0 ? new int[0] : new int[] {named}, result);
      return;
    }
    int[] few = holders == null ? processes : holders.find().orElse(processes);
    visit(few, result);
    if (few.length == processes.length || result.isSettled()) {
      return;
    }
    Term.Option others = holders.ofOthers(result::ignoresZero).orElse(null);
    if (others == null) {
      visit(
          Arrays.stream(processes).filter(it -> Arrays.binarySearch(few, it) < 0).toArray(),
          result);
    } else if (others != NOTHING) {
      int times = fold == Fold.SUM ? processes.length - few.length : 1;
      result.addAsItIs(
          new Term.Option(others.guard(), formulas.terms().times(times, others.value())));
    }
  }

  private void visit(int[] candidates, Accumulator result) {
    for (int at = 0; at < candidates.length && !result.isSettled(); at++) {
      slot.bind(BoundState.current(candidates[at]), candidates[at]);
      formulas.meter().charge(WORK_PER_MEMBER * (second == null ? 1 : processes.length));
      if (second == null) {
        add(result);
      } else {
        visitPartners(candidates[at], result);
      }
    }
  }

  /** If a pair adds nothing without a look at its second process, so do all the others. */
  private void visitPartners(int process, Accumulator result) {
    for (int other : processes) {
      second.bind(BoundState.current(other), other);
      if (other != process && !add(result) && !second.wasConsulted()) {
        return;
      }
    }
  }

  private boolean add(Accumulator result) {
    Term.Option member = member();
    if (member != NOTHING) {
      result.addAsItIs(member);
    }
    return member != NOTHING;
  }
}
