package io.cutcheck.detect.graph;

import io.cutcheck.detect.Decision;
import io.cutcheck.detect.join.algebra.StringCodes;
import io.cutcheck.detect.limits.TooManyRows;
import io.cutcheck.query.Expr;
import io.cutcheck.query.Glob;
import io.cutcheck.query.meter.Meter;
import io.cutcheck.query.meter.OutOfSteps;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Function;

/**
 * Works out a {@code finally}. Compiled loops are quickest for what is about linear in the run. If
 * they take longer, a join gets a turn, since it has indexes for keys and ranges; and then the
 * loops get the budget.
 *
 * @param open why there is no value, if there is none
 */
public record FinalValue(OptionalLong value, Optional<Decision.Incomplete> open) {
  public static final String METHOD = "full-cut";
  public static final String SUMMARY = METHOD + ": evaluates it once, at the end of the run";
  private static final long FEW_STEPS = 1_000_000;
  private static final long FEW_STEPS_AN_ITEM = 100;

  public static FinalValue of(Expr expr, GraphContext context) {
    try {
      return new FinalValue(OptionalLong.of(evaluate(expr, context)), Optional.empty());
    } catch (OutOfSteps | TooManyRows e) {
      return new FinalValue(OptionalLong.empty(), Optional.of(context.incomplete(METHOD, e)));
    }
  }

  private static long evaluate(Expr expr, GraphContext context) {
    Function<Meter, Long> loops =
        meter -> GraphsAtCut.evaluator(context, Map.of(), meter).value(expr);
    Meter planning = context.meter();
    long items = (long) context.trace().events().count() + context.trace().messages().count();
    try {
      return loops.apply(
          planning.share(
              expr.hasTabularForm()
                  ? planning.remaining() / 2
                  : FEW_STEPS + FEW_STEPS_AN_ITEM * items));
    } catch (OutOfSteps _) {
      return joined(expr, context).orElseGet(() -> context.search(loops));
    }
  }

  private static Optional<Long> joined(Expr expr, GraphContext context) {
    int[] full = context.order().greatest();
    var one =
        new Expr.Clause(
            new Expr.Domain.Processes(
                "'", new Glob(context.trace().processNames().getFirst()), expr.span()),
            Optional.empty());
    List<Long> values = new ArrayList<>();
    try {
      boolean isListed =
          context
              .joins()
              .list(
                  List.of(one),
                  List.of(expr),
                  full,
                  full,
                  new StringCodes(context.trace()),
                  context.meter().share(context.meter().remaining() / 4 * 3),
                  row -> values.add(row.value(0)));
      return values.stream().findFirst().filter(_ -> isListed);
    } catch (OutOfSteps _) {
      return Optional.empty();
    }
  }
}
