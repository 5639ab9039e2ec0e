package io.cutcheck.detect.bind;

import io.cutcheck.detect.formula.Formula;
import io.cutcheck.detect.formula.FormulaFactory;
import io.cutcheck.detect.formula.Term;
import io.cutcheck.detect.formula.Term.Addend;
import io.cutcheck.detect.formula.TermFactory;
import io.cutcheck.query.Expr;
import io.cutcheck.query.Relation;
import io.cutcheck.trace.Trace;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntSupplier;
import java.util.function.Supplier;

/**
 * Binds one predicate. Each expression is translated once, into a supplier that binds it for
 * whatever its names then stand for; aggregates call it for each member.
 */
final class Translator {
  private static final long WORDS_PER_READ = 16;

  final Trace trace;
  final FormulaFactory formulas;
  final TermFactory terms;
  final RunValues values;
  final Flights flights;
  final Scope scope;
  private final ProcessAggregates processAggregates = new ProcessAggregates(this);
  private final MessageAggregates messageAggregates = new MessageAggregates(this);

  Translator(Trace trace, FormulaFactory formulas, Flights flights) {
    this.flights = flights;
    this.trace = trace;
    this.formulas = formulas;
    this.terms = formulas.terms();
    this.scope = new Scope(formulas.memory());
    this.values = new RunValues(trace);
  }

  Supplier<Formula> formula(Expr expr) {
    return scope.hoisted(() -> shared(expr, translateFormula(expr)));
  }

  /** Booleans and strings are terms too, where they are compared or counted. */
  Supplier<Term> term(Expr expr) {
    return scope.hoisted(() -> shared(expr, translateTerm(expr)));
  }

  /** Binds an inner aggregate once for all outer processes that look the same to it. */
  private <T> Supplier<T> shared(Expr expr, Supplier<T> plain) {
    List<Supplier<Term>> reads =
        expr instanceof Expr.Aggregate || expr instanceof Expr.Comparison
            ? OuterReads.of(expr).stream().map(this::translateTerm).toList()
            : List.of();
    if (reads.isEmpty()) {
      return plain;
    }
    Map<List<Term>, T> results = new HashMap<>();
    return () -> {
      List<Term> key = reads.stream().map(Supplier::get).toList();
      if (!key.stream().allMatch(Term.Constant.class::isInstance)) {
        return plain.get();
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
      case Expr.Comparison comparison
          when Extremes.rewritten(comparison).orElse(null) instanceof Expr plain ->
          translateFormula(plain);
      case Expr.Comparison(
              Relation relation,
              Expr.Abs(Expr operand, _),
              Expr.IntegerLiteral(long bound, _),
              _)
          when bound >= 0 && !OuterReads.hasAggregate(operand) -> {
        Supplier<Term> inner = term(operand);
        yield () -> Distances.ofMagnitude(formulas, relation, inner.get(), bound);
      }
      case Expr.Comparison comparison -> {
        Supplier<Term> left = term(comparison.left());
        Supplier<Term> right = term(comparison.right());
        yield () -> formulas.compare(comparison.relation(), left.get(), right.get());
      }
      case Expr.InList membership -> membership(membership);
      case Expr.Conditional conditional -> {
        Supplier<Formula> condition = formula(conditional.condition());
        Supplier<Formula> then = formula(conditional.then());
        Supplier<Formula> otherwise = formula(conditional.otherwise());
        yield () -> {
          Formula holds = condition.get();
          return formulas.or(
              formulas.and(holds, then.get()), formulas.and(formulas.not(holds), otherwise.get()));
        };
      }
      case Expr.Aggregate aggregate ->
          aggregate.domain() instanceof Expr.Domain.MessageSet
              ? messageAggregates.formula(aggregate)
              : processAggregates.formula(aggregate);
      default -> {
        Supplier<Term> value = translateTerm(expr);
        yield () -> FormulaFactory.of(value.get());
      }
    };
  }

  private Supplier<Formula> junction(boolean all, List<Expr> operands) {
    List<Supplier<Formula>> parts = operands.stream().map(this::formula).toList();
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
    Supplier<Term> value = term(membership.value());
    List<Term> literals = membership.literals().stream().map(item -> term(item).get()).toList();
    Relation relation = membership.negated() ? Relation.NOT_EQUAL : Relation.EQUAL;
    return () -> {
      Term bound = value.get();
      formulas.meter().charge(literals.size());
      return formulas.join(
          membership.negated(),
          literals.stream().map(literal -> formulas.compare(relation, bound, literal)).toList());
    };
  }

  private Supplier<Term> translateTerm(Expr expr) {
    return switch (expr) {
      case Expr.IntegerLiteral literal -> () -> new Term.Constant(literal.value());
      case Expr.BooleanLiteral literal ->
          () -> literal.value() ? TermFactory.ONE : TermFactory.ZERO;
      case Expr.StringLiteral literal -> () -> values.string(literal.value());
      case Expr.VariableOf variable -> {
        IntSupplier process = process(variable.state());
        yield () -> values.variable(variable.variable(), process.getAsInt());
      }
      case Expr.NameOf name -> {
        IntSupplier process = process(name.state());
        yield () -> values.name(process.getAsInt());
      }
      case Expr.FieldOf field -> attribute(field.message(), new Attribute(field.field(), null));
      case Expr.EnvelopeOf of -> attribute(of.message(), new Attribute(null, of.part()));
      case Expr.Arithmetic arithmetic -> arithmetic(arithmetic);
      case Expr.Negate negate -> {
        Supplier<Term> operand = term(negate.operand());
        yield () -> terms.times(-1, operand.get());
      }
      case Expr.Abs abs -> {
        Supplier<Term> operand = term(abs.operand());
        yield () -> terms.abs(operand.get());
      }
      case Expr.Extreme extreme -> {
        List<Supplier<Term>> operands = extreme.operands().stream().map(this::term).toList();
        yield () ->
            terms.extreme(
                extreme.greatest(),
                operands.stream()
                    .map(value -> new Term.Option(Formula.TRUE, value.get()))
                    .toList());
      }
      case Expr.Conditional conditional -> {
        Supplier<Formula> condition = formula(conditional.condition());
        Supplier<Term> then = term(conditional.then());
        Supplier<Term> otherwise = term(conditional.otherwise());
        yield () -> terms.choice(condition.get(), then.get(), otherwise.get());
      }
      case Expr.Aggregate aggregate
          when aggregate.fold() != Expr.Fold.ALL && aggregate.fold() != Expr.Fold.ANY ->
          aggregate.domain() instanceof Expr.Domain.MessageSet
              ? messageAggregates.term(aggregate)
              : processAggregates.term(aggregate);
      case Expr.Aggregate _,
          Expr.Not _,
          Expr.And _,
          Expr.Or _,
          Expr.Comparison _,
          Expr.InList _ -> {
        Supplier<Formula> condition = translateFormula(expr);
        yield () -> terms.indicator(condition.get());
      }
      default -> throw new UnsupportedOperationException("a form of 2.0");
    };
  }

  private Supplier<Term> arithmetic(Expr.Arithmetic arithmetic) {
    if (isAdditive(arithmetic)) {
      return additive(arithmetic);
    }
    Supplier<Term> left = term(arithmetic.left());
    if (arithmetic.operator() == Expr.Operator.MULTIPLY) {
      Supplier<Term> right = term(arithmetic.right());
      return () -> terms.product(left.get(), right.get());
    }
    long divisor = ((Expr.IntegerLiteral) arithmetic.right()).value();
    return arithmetic.operator() == Expr.Operator.DIVIDE
        ? () -> terms.quotient(left.get(), divisor)
        : () -> terms.remainder(left.get(), divisor);
  }

  /** A long chain of additions is one sum, and costs no depth. */
  private Supplier<Term> additive(Expr.Arithmetic chain) {
    List<Supplier<Addend>> addends = new ArrayList<>();
    Expr rest = chain;
    while (rest instanceof Expr.Arithmetic link && isAdditive(link)) {
      addends.add(addend(link.operator() == Expr.Operator.ADD ? 1 : -1, link.right()));
      rest = link.left();
    }
    addends.add(addend(1, rest));
    return () -> terms.sum(0, addends.reversed().stream().map(Supplier::get).toList());
  }

  private Supplier<Addend> addend(long sign, Expr expr) {
    Supplier<Term> value = term(expr);
    return () -> new Addend(sign, value.get());
  }

  private static boolean isAdditive(Expr.Arithmetic arithmetic) {
    return arithmetic.operator() == Expr.Operator.ADD
        || arithmetic.operator() == Expr.Operator.SUBTRACT;
  }

  private Supplier<Term> attribute(String message, Attribute attribute) {
    Scope.Slot slot = scope.read(message);
    slot.attributesRead.add(attribute);
    return () -> values.attribute(attribute, slot.value());
  }

  private IntSupplier process(Expr.StateRef reference) {
    return switch (reference) {
      case Expr.StateRef.Bound(String name) -> {
        Scope.Slot slot = scope.read(name);
        yield slot::value;
      }
      case Expr.StateRef.Named(String name, _) -> {
        int process = trace.processNamed(name);
        yield () -> process;
      }
      default -> throw new UnsupportedOperationException("a form of 2.0");
    };
  }

  /** An aggregate's filter, which is true if there is none. */
  Supplier<Formula> filter(Expr.Aggregate aggregate) {
    return aggregate.filter().map(this::formula).orElse(() -> Formula.TRUE);
  }

  /** For {@code any}, what makes a member an example; for {@code all}, what clears it. */
  Formula verdictOn(boolean all, Formula selected, Supplier<Formula> body) {
    if (selected instanceof Formula.Truth(boolean value)) {
      return value ? body.get() : FormulaFactory.truth(all);
    }
    return all
        ? formulas.or(formulas.not(selected), body.get())
        : formulas.and(selected, body.get());
  }
}
