package io.cutcheck.detect.bind;

import io.cutcheck.detect.formula.Term;
import io.cutcheck.query.Expr;
import io.cutcheck.query.Expr.Fold;
import io.cutcheck.query.Glob;
import java.util.Arrays;
import java.util.function.Supplier;

/**
 * Writes out an aggregate over processes . Where it can, it visits only the one process whose name
 * is asked for, those whose variable ever has the value that is asked for, or the {@link
 * KeyHolders}.
 */
final class ProcessLoop extends AggregateLoop {
  private static final int WORK_PER_MEMBER = 20;

  private final int[] processes;

  /** The name that a member must have; null if none is required. */
  private final Supplier<Term> requiredName;

  /** The sides of a required equality such as {@code p.lock == k}; null if there is none. */
  private final Supplier<Term> ownValue;

  private final Supplier<Term> wantedValue;

  private final KeyHolders holders;
  private MembersByValue byValue;

  ProcessLoop(ExpressionTranslator translator, Expr.Aggregate aggregate, Glob glob, long sign) {
    super(translator, aggregate, sign);

    this.processes = translator.schema.matching(glob);

    this.holders = new KeyHolders(translator, aggregate, processes);
    this.requiredName =
        RequiredEquality.forLookup(
                aggregate,
                side -> side instanceof Expr.NameOf && FreeNames.mention(side, slot.name))
            .map(equality -> translator.operand(equality.other(), equality.side()))
            .orElse(null);
    RequiredEquality lookup =
        RequiredEquality.byValue(
                aggregate,
                side -> side instanceof Expr.VariableOf && FreeNames.mention(side, slot.name))
            .orElse(null);
    this.ownValue = lookup == null ? null : translator.term(lookup.side());
    this.wantedValue = lookup == null ? null : translator.operand(lookup.other(), lookup.side());
  }

  @Override
  void addMembers(Accumulator result) {
    if (requiredName != null && requiredName.get() instanceof Term.Constant(long code)) {
      int named = translator.values.processNamed(code);
      visit(Arrays.binarySearch(processes, named) < 0 ? new int[0] : new int[] {named}, result);
      return;
    }
    int[] few = holders.find().orElse(processes);
    if (few == processes
        && wantedValue != null
        && wantedValue.get() instanceof Term.Constant(long wanted)) {
      visit(everWith(wanted), result);
      return;
    }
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

  private int[] everWith(long value) {
    if (byValue == null) {
      byValue =
          new MembersByValue(
              processes,
              process -> {
                slot.bind(BoundState.current(process), process);
                return ownValue.get();
              },
              formulas);
    }
    return byValue.with(value);
  }

  private void visit(int[] candidates, Accumulator result) {
    for (int at = 0; at < candidates.length && !result.isSettled(); at++) {
      slot.bind(BoundState.current(candidates[at]), candidates[at]);
      formulas.meter().charge(WORK_PER_MEMBER);
      Term.Option member = member();
      if (member != NOTHING) {
        result.addAsItIs(member);
      }
    }
  }
}
