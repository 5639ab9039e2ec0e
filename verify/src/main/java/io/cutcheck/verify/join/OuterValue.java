package io.cutcheck.verify.join;

import io.cutcheck.verify.batch.BlockContext;
import io.cutcheck.verify.batch.Evaluator;
import io.cutcheck.verify.batch.EvaluatorCompiler;
import io.cutcheck.verify.batch.RowBatch;
import io.cutcheck.verify.formula.JoinFormula;
import java.util.function.Function;

/**
 * What an aggregate reads of the names around it. It is worked out once for each case, and not for
 * each member.
 */
final class OuterValue extends Evaluator {
  private final Evaluator ofCases;
  private final Function<RowBatch, int[]> ownersOf;

  /** Null once they have been evaluated. */
  private RowBatch cases;

  /** The function gives, by member, the row of its case. */
  OuterValue(BlockContext context, JoinFormula formula, Function<RowBatch, int[]> ownersOf) {
    super(context);
    this.ofCases = new EvaluatorCompiler(context, _ -> null).compile(formula);
    this.ownersOf = ownersOf;
  }

  /** The batch must stay as it is while its members are evaluated. */
  void expect(RowBatch newCases) {
    cases = newCases;
  }

  @Override
  public void evaluate(RowBatch members) {
    if (cases != null) {
      ofCases.evaluate(cases);
      cases = null;
    }
    int[] owners = ownersOf.apply(members);
    for (int row = 0, size = members.size; row < size; row++) {
      low[row] = ofCases.low[owners[row]];
      high[row] = ofCases.high[owners[row]];
      hints[row] = ofCases.hints[owners[row]];
    }
    context.charge(members.size);
  }
}
