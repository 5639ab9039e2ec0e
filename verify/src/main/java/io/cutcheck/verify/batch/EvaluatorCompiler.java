package io.cutcheck.verify.batch;

import io.cutcheck.query.Lists;
import io.cutcheck.verify.formula.JoinFormula;
import io.cutcheck.verify.formula.JoinFormula.Aggregate;
import io.cutcheck.verify.formula.JoinFormula.Apply;
import io.cutcheck.verify.formula.JoinFormula.Attribute;
import io.cutcheck.verify.formula.JoinFormula.Axis;
import io.cutcheck.verify.formula.JoinFormula.Before;
import io.cutcheck.verify.formula.JoinFormula.Constant;
import io.cutcheck.verify.formula.JoinFormula.Operation;
import io.cutcheck.verify.formula.JoinFormula.Operator;
import io.cutcheck.verify.formula.JoinFormula.Position;
import io.cutcheck.verify.formula.JoinFormula.Reached;
import io.cutcheck.verify.formula.JoinFormula.Read;
import io.cutcheck.verify.formula.JoinFormula.Time;
import io.cutcheck.verify.formula.Name;
import io.cutcheck.verify.formula.StatePath;
import java.util.List;
import java.util.function.Function;

/**
 * Turns formulas into {@link Evaluator}s.
 *
 * @param special gives the evaluator for an aggregate, and for whatever else the caller reads in a
 *     way of its own; null for all other formulas
 */
public record EvaluatorCompiler(BlockContext context, Function<JoinFormula, Evaluator> special) {
  public Evaluator compile(JoinFormula formula) {
    Evaluator own = special.apply(formula);
    if (own != null) {
      return own;
    }
    return switch (formula) {
      case Constant(long value) -> Evaluator.between(context, value, value);
      case Read it -> read(it);
      case Attribute it -> SimpleEvaluators.of(context, it);
      case Position it -> SimpleEvaluators.of(context, it);
      case Time it -> SimpleEvaluators.of(context, it);
      case Apply it -> SimpleEvaluators.of(context, it, compile(it.operand()));
      case Before it -> new BeforeEvaluator(context, it, this);
      case Reached it -> new ReachedEvaluator(context, it, this);
      case Operation(Operator operator, List<JoinFormula> sides)
          when operator == Operator.AT_MOST
              && sides.getFirst()
                  instanceof Position(StatePath(Name.States name, _, int back), Axis axis)
              && name.tense() == Name.Tense.HISTORY
              && back == 0
              && axis == Axis.STATE ->
          SimpleEvaluators.inHistory(
              context, name, compile(sides.getFirst()), compile(sides.getLast()));
      case Operation it -> operation(it.operator(), it.operands());
      case Aggregate _ -> throw new IllegalArgumentException("an aggregate needs a join");
    };
  }

  public ReadEvaluator read(Read read) {
    return new ReadEvaluator(context, read, compile(read.key()));
  }

  /** Only associative operators can have more operands than their evaluator takes. */
  private Evaluator operation(Operator operator, List<JoinFormula> operands) {
    if (operands.size() <= 2 || operator == Operator.CHOICE) {
      return new OperationEvaluator(
          context, operator, Lists.map(operands, this::compile).toArray(new Evaluator[0]));
    }
    int half = operands.size() / 2;
    return new OperationEvaluator(
        context,
        operator,
        half == 1 ? compile(operands.getFirst()) : operation(operator, operands.subList(0, half)),
        operation(operator, operands.subList(half, operands.size())));
  }
}
