package io.cutcheck.detect.bind;

import io.cutcheck.detect.formula.Formula;
import io.cutcheck.detect.formula.FormulaFactory;
import io.cutcheck.detect.formula.StepFunction;
import io.cutcheck.detect.formula.Term;
import io.cutcheck.detect.formula.TermFactory;
import io.cutcheck.detect.normal.Connectives;
import io.cutcheck.query.Expr;
import io.cutcheck.query.Lists;
import io.cutcheck.query.Relation;
import io.cutcheck.query.Renaming;
import io.cutcheck.query.fit.RunSchema;
import io.cutcheck.trace.Trace;
import io.cutcheck.trace.ValueType;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/**
 * Binds one predicate. Each expression is translated once, into a supplier that binds it for
 * whatever its names then stand for; aggregates call it for each member.
 */
final class ExpressionTranslator {
  private static final long WORDS_PER_READ = 16;
  private static final long WORK_PER_EXPRESSION = 100;
  private static final int USUAL_PARTS = 256;
  private static final int WORK_PER_FURTHER_PART = 4;

  final Trace trace;
  final FormulaFactory formulas;
  final TermFactory terms;
  final RunValues values;
  final InFlightSums flights;
  final BindingScope scope;
  final RunSchema schema;
  final ReadTranslator reads;
  final Groupings groupings;

  private final Map<Object, Supplier<Term>> totals = new HashMap<>();
  private int partsMade;

  /** Null if there is none, or while what is bound counts only under some condition. */
  AddendSink sink;

  ExpressionTranslator(RunValues values, Trace trace, FormulaFactory formulas, AddendSink sink) {
    this.sink = sink;
    this.flights = new InFlightSums(formulas.memory());
    this.groupings = new Groupings(formulas.meter(), trace.messages().count());
    this.trace = trace;
    this.formulas = formulas;
    this.terms = formulas.terms();
    this.scope = new BindingScope(formulas.memory());
    this.values = values;
    this.schema = new RunSchema(trace, Map.of());
    this.reads = new ReadTranslator(this);
  }

  Supplier<Formula> formula(Expr expr) {
    formulas.meter().charge(WORK_PER_EXPRESSION);
    return metered(scope.hoisted(() -> shared(expr, translateFormula(expr))));
  }

  /** Booleans and strings are terms too, where they are compared or counted. */
  Supplier<Term> term(Expr expr) {
    if (expr instanceof Expr.Aggregate && FreeNames.uses(expr).findAny().isEmpty()) {
      return metered(once(expr));
    }
    return metered(scope.hoisted(() -> shared(expr, translateTerm(expr))));
  }

  /** A part of a sum, in which it has this sign. It leaves out what the {@link #sink} takes. */
  Supplier<Term> summand(Expr expr, long sign) {
    return switch (expr) {
      case Expr.Arithmetic(var operator, Expr left, Expr right, _)
          when operator == Expr.Operator.ADD || operator == Expr.Operator.SUBTRACT ->
          arithmetic(
              operator,
              summand(left, sign),
              summand(right, operator == Expr.Operator.ADD ? sign : -sign));
      case Expr.Aggregate it when it.fold() == Expr.Fold.SUM || it.fold() == Expr.Fold.COUNT -> {
        Supplier<Accumulator> members = AggregateLoop.translate(this, it, sign);
        yield () -> members.get().term();
      }
      default -> {
        Supplier<Term> whole = term(expr);
        yield () -> withoutSink(whole);
      }
    };
  }

  <T> T withoutSink(Supplier<T> part) {
    AddendSink suspended = sink;
    sink = null;
    T result = part.get();
    sink = suspended;
    return result;
  }

  /** A member's price pays for a query of the usual length. Each further part pays for itself. */
  private <T> Supplier<T> metered(Supplier<T> part) {
    if (++partsMade <= USUAL_PARTS) {
      return part;
    }
    return () -> {
      formulas.meter().charge(WORK_PER_FURTHER_PART);
      return part.get();
    };
  }

  /** Binds a total that reads no outer name once, however often the query repeats it. */
  private Supplier<Term> once(Expr aggregate) {
    Object shape = Renaming.shape(aggregate);
    if (!totals.containsKey(shape)) {
      totals.put(shape, BindingScope.remembered(translateTerm(aggregate)));
    }
    return totals.get(shape);
  }

  /** Binds an inner aggregate once for all outer processes that look the same to it. */
  private <T> Supplier<T> shared(Expr expr, Supplier<T> plain) {
    List<Supplier<Term>> outerReads =
        expr instanceof Expr.Aggregate || expr instanceof Expr.Comparison
            ? Lists.map(OuterReads.of(expr), it -> metered(translateTerm(it)))
            : List.of();
    if (outerReads.isEmpty()) {
      return plain;
    }
    Map<LongList, T> results = new HashMap<>();
    return () -> {
      LongList key = new LongArrayList(outerReads.size());
      for (Supplier<Term> read : outerReads) {
        if (!(read.get() instanceof Term.Constant(long value))) {
          return plain.get();
        }
        // Scrambled one to one, since lists of small numbers collide: (1, 31) with (2, 0).
        key.add(HashCommon.mix(value));
      }
      return results.computeIfAbsent(
          key,
          _ -> {
            formulas.memory().keep(WORDS_PER_READ * key.size());
            return plain.get();
          });
    };
  }

  private Supplier<Formula> translateFormula(Expr expr) {
    return switch (expr) {
      case Expr.Not not -> {
        Supplier<Formula> operand = formula(not.operand());
        yield () -> formulas.not(operand.get());
      }
      case Expr.And and -> junction(true, and.operands());
      case Expr.Or or -> junction(false, or.operands());

      case Expr.Comparison(Relation relation, Expr left, Expr right, _)
          when sink != null && scope.isEmpty() && relation == Relation.NOT_EQUAL -> {
        Supplier<Term> one = summand(left, 1);
        Supplier<Term> other = summand(right, -1);
        yield () ->
            sink == null
                ? formulas.compare(relation, one.get(), other.get())
                : formulas.compare(relation, sink.drain(terms.minus(one.get(), other.get())), 0);
      }
      case Expr.Comparison(
              Relation relation,
              Expr.Arithmetic(var operator, Expr now, Expr.MapEntry since, _),
              Expr.IntegerLiteral limit,
              _)
          when operator == Expr.Operator.SUBTRACT -> {
        Supplier<Term> clock = term(now);
        Supplier<Term> start = term(since);
        yield () -> formulas.compareDifference(relation, clock.get(), start.get(), limit.value());
      }
      case Expr.Comparison comparison -> {
        Supplier<Term> left = operand(comparison.left(), comparison.right());
        Supplier<Term> right = operand(comparison.right(), comparison.left());
        yield () -> formulas.compare(comparison.relation(), left.get(), right.get());
      }
      case Expr.InList membership -> membership(membership);
      case Expr.Before before -> reads.before(before);
      case Expr.SameState same -> reads.sameState(same);
      case Expr.SameMessage same -> reads.sameMessage(same);
      case Expr.Ended _ -> reads::ended;
      case Expr.HasKey has -> {
        Supplier<Term> present = reads.entry(has.map(), has.key(), true);
        yield () -> has.negated() ? formulas.not(isOne(present.get())) : isOne(present.get());
      }

      case Expr.Aggregate aggregate -> quantifier(aggregate);
      default -> {
        Supplier<Term> value = translateTerm(expr);
        yield () -> isOne(value.get());
      }
    };
  }

  private Supplier<Formula> quantifier(Expr.Aggregate aggregate) {
    if (aggregate.fold() == Expr.Fold.ALL) {
      Supplier<Formula> broken =
          quantifier(
              new Expr.Aggregate(
                  Expr.Fold.ANY,
                  Connectives.not(aggregate.body()),
                  aggregate.clauses(),
                  aggregate.span()));
      return () -> formulas.not(broken.get());
    }
    if (RunningExtremes.rewritten(aggregate, scope).orElse(null) instanceof Expr simpler) {
      return formula(simpler);
    }
    if (ValueLoop.of(aggregate, this).orElse(null) instanceof Supplier<Formula> byValue) {
      return byValue;
    }
    Supplier<Accumulator> members = AggregateLoop.translate(this, aggregate, 0);
    return () -> members.get().formula();
  }

  private Formula isOne(Term flag) {
    return flag instanceof Term.Constant || flag instanceof StepFunction
        ? FormulaFactory.of(flag)
        : formulas.compare(Relation.AT_LEAST, flag, 1);
  }

  /** One side of a comparison. A key that meets a string stands for its text. */
  Supplier<Term> operand(Expr side, Expr other) {
    return side instanceof Expr.KeyName key && isText(other) ? reads.key(key, true) : term(side);
  }

  boolean isText(Expr expr) {
    return schema.typeOf(expr, name -> scope.find(name).domain) == ValueType.STRING;
  }

  private Supplier<Formula> junction(boolean all, List<Expr> operands) {
    List<Supplier<Formula>> parts = Lists.map(operands, this::formula);
    if (all && parts.size() == 2) {
      Supplier<Formula> first = parts.getFirst();
      Supplier<Formula> second = parts.getLast();
      return () -> {
        Formula bound = first.get();
        return AggregateLoop.isFalse(bound) ? bound : formulas.and(bound, second.get());
      };
    }
    return () -> {
      List<Formula> bound = new ArrayList<>(parts.size());
      for (Supplier<Formula> part : parts) {
        bound.add(part.get());
        if (bound.getLast() instanceof Formula.Truth(boolean value) && value != all) {
          return bound.getLast();
        }
      }
      return formulas.join(all, bound);
    };
  }

  private Supplier<Formula> membership(Expr.InList membership) {
    if (membership.value() instanceof Expr.KeyName key) {
      Relation each = membership.negated() ? Relation.NOT_EQUAL : Relation.EQUAL;
      return junction(
          membership.negated(),
          membership.literals().stream()
              .<Expr>map(it -> new Expr.Comparison(each, key, it, it.span()))
              .toList());
    }
    Supplier<Term> value = term(membership.value());
    List<Term> literals = Lists.map(membership.literals(), item -> term(item).get());
    Relation relation = membership.negated() ? Relation.NOT_EQUAL : Relation.EQUAL;
    return () -> {
      Term bound = value.get();
      formulas.meter().charge(literals.size());
      return formulas.join(
          membership.negated(),
          Lists.map(literals, literal -> formulas.compare(relation, bound, literal)));
    };
  }

  private Supplier<Term> translateTerm(Expr expr) {
    return switch (expr) {
      case Expr.IntegerLiteral literal -> () -> new Term.Constant(literal.value());
      case Expr.BooleanLiteral literal ->
          () -> literal.value() ? TermFactory.ONE : TermFactory.ZERO;
      case Expr.StringLiteral literal -> {
        Term code = values.string(literal.value());
        yield () -> code;
      }
      case Expr.VariableOf variable -> reads.variable(variable);
      case Expr.NameOf name -> reads.name(name);
      case Expr.StateProperty property -> reads.property(property);
      case Expr.MapEntry entry -> reads.entry(entry.map(), entry.key(), false);
      case Expr.MapSize size -> reads.size(size);
      case Expr.KeyName key -> reads.key(key, isText(key));
      case Expr.FieldOf field -> reads.attribute(field.message(), field);
      case Expr.EnvelopeOf of -> reads.attribute(of.message(), of);
      case Expr.Arithmetic it -> arithmetic(it.operator(), term(it.left()), term(it.right()));
      case Expr.Negate negate -> {
        Supplier<Term> operand = term(negate.operand());
        yield () -> terms.times(-1, operand.get());
      }
      case Expr.Abs abs -> {
        Supplier<Term> operand = term(abs.operand());
        yield () -> terms.abs(operand.get());
      }
      case Expr.Extreme extreme -> {
        List<Supplier<Term>> operands = Lists.map(extreme.operands(), this::term);
        yield () ->
            terms.extreme(
                extreme.greatest(),
                Lists.map(operands, value -> new Term.Option(Formula.TRUE, value.get())));
      }
      case Expr.Conditional conditional -> {
        Supplier<Formula> condition = formula(conditional.condition());
        Supplier<Term> then = term(conditional.then());
        Supplier<Term> otherwise = term(conditional.otherwise());
        yield () -> terms.choice(condition.get(), then.get(), otherwise.get());
      }
      case Expr.Aggregate aggregate
          when aggregate.fold() != Expr.Fold.ALL && aggregate.fold() != Expr.Fold.ANY -> {
        Supplier<Accumulator> members = AggregateLoop.translate(this, aggregate, 0);
        yield () -> members.get().term();
      }
      default -> {
        Supplier<Formula> condition = translateFormula(expr);
        yield () -> terms.indicator(condition.get());
      }
    };
  }

  private Supplier<Term> arithmetic(
      Expr.Operator operator, Supplier<Term> left, Supplier<Term> right) {
    return switch (operator) {
      case ADD -> () -> terms.plus(left.get(), right.get());
      case SUBTRACT -> () -> terms.minus(left.get(), right.get());
      case MULTIPLY -> () -> terms.product(left.get(), right.get());
      case DIVIDE -> () -> terms.quotient(left.get(), ((Term.Constant) right.get()).value());
      case REMAINDER -> () -> terms.remainder(left.get(), ((Term.Constant) right.get()).value());
    };
  }
}
