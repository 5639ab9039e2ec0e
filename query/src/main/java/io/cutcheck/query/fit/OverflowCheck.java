package io.cutcheck.query.fit;

import io.cutcheck.query.Expr;
import io.cutcheck.query.Expr.Domain;
import io.cutcheck.query.Expr.Fold;
import io.cutcheck.query.Mail;
import io.cutcheck.query.QueryError;
import io.cutcheck.query.Span;
import io.cutcheck.query.Tabular;
import io.cutcheck.query.meter.SafePoint;
import io.cutcheck.trace.Messages;
import io.cutcheck.trace.Trace;
import io.cutcheck.trace.ValueType;

/**
 * Refuses a query whose arithmetic could pass 64 bits on this run's values.
 *
 * <p>Each term gets a bound on its magnitude, bottom up: |a| + |b| for a sum or difference, |a| *
 * |b| for a product. Only arithmetic is refused; a bare value may be anything. Bounds are unsigned,
 * since the least long has the magnitude 2^63.
 *
 * <p>The first pass takes every process and message to be as large as the largest, and is enough
 * for nearly all queries. The second walks the domains, so that one huge value counts only once.
 */
final class OverflowCheck {
  /** After so many terms the second pass treats the remaining aggregates as the first does. */
  private static final long MOST_TERMS = 20_000_000;

  private final RunSchema schema;
  private final Trace trace;
  private final IntervalEvaluator reads;
  private final boolean isAtOneCut;
  private long mostMail = -1;
  private long termsLeft;

  private OverflowCheck(RunSchema schema, ColumnBounds columns, boolean isAtOneCut, long terms) {
    this.isAtOneCut = isAtOneCut;
    this.schema = schema;
    this.trace = schema.trace();
    this.reads = new IntervalEvaluator(schema, columns, 1, SafePoint.ON_INTERRUPT);
    this.termsLeft = terms;
  }

  static void requireExact(
      Expr predicate, boolean isAtOneCut, RunSchema schema, ColumnBounds columns) {
    try {
      new OverflowCheck(schema, columns, isAtOneCut, 0).bound(predicate, null);
    } catch (QueryError _) {
      new OverflowCheck(schema, columns, isAtOneCut, MOST_TERMS).bound(predicate, null);
    }
  }

  private long bound(Expr expr, ScopedName scope) {
    termsLeft--;
    return switch (expr) {
      case Expr.Negate negate -> add(0, bound(negate.operand(), scope), expr);
      case Expr.Abs abs -> add(0, bound(abs.operand(), scope), expr);
      case Expr.Arithmetic arithmetic -> arithmetic(arithmetic, scope);
      case Expr.Aggregate aggregate -> loop(aggregate, 0, scope);
      case Tabular.Statistic statistic -> statistic(statistic, scope);
      default -> {
        long greatest = 0;
        for (Expr child : expr.children()) {
          greatest = greater(greatest, bound(child, scope));
        }
        if (expr instanceof Expr.Extreme || expr instanceof Expr.Conditional) {
          yield greatest;
        }
        yield schema.typeIn(scope, expr) == ValueType.INTEGER
            ? magnitude(reads.of(expr, scope))
            : 0;
      }
    };
  }

  /** Over many cuts a statistic is decided as a sum, to which each member adds at most 100. */
  private long statistic(Tabular.Statistic statistic, ScopedName scope) {
    long values = bound(statistic.generator(), scope);
    Span span = statistic.span();
    boolean isDistinct = statistic instanceof Tabular.Distinct;
    var sum =
        new Expr.Aggregate(
            Fold.SUM,
            new Expr.IntegerLiteral(isDistinct ? 1 : 100, span),
            statistic.generator().clauses(),
            span);
    // At one cut the members are listed, and no budget lists more than this.
    long members = isAtOneCut ? Integer.MAX_VALUE : bound(sum, scope);
    return isDistinct ? members : values;
  }

  private long arithmetic(Expr.Arithmetic term, ScopedName scope) {
    long left = bound(term.left(), scope);
    long right = bound(term.right(), scope);
    return switch (term.operator()) {
      case ADD, SUBTRACT -> add(left, right, term);
      case MULTIPLY -> multiply(left, right, term);
      case DIVIDE -> Long.divideUnsigned(left + right - 1, right);
      case REMAINDER ->
          neverNegative(term.left(), scope) && Long.compareUnsigned(left, right) < 0
              ? left
              : right - 1;
    };
  }

  private boolean neverNegative(Expr expr, ScopedName scope) {
    if (expr instanceof Expr.Arithmetic term) {
      return term.operator() == Expr.Operator.REMAINDER
          || (term.operator() != Expr.Operator.SUBTRACT
              && neverNegative(term.left(), scope)
              && neverNegative(term.right(), scope));
    }
    return reads.of(expr, scope).low() >= 0;
  }

  /** The bound of what the aggregate's clauses from this one on contribute. */
  private long loop(Expr.Aggregate aggregate, int index, ScopedName outer) {
    if (index == aggregate.clauses().size()) {
      long body = bound(aggregate.body(), outer);
      return aggregate.fold() == Fold.COUNT ? 1 : body;
    }
    Expr.Clause clause = aggregate.clauses().get(index);
    boolean adds = aggregate.fold() == Fold.SUM || aggregate.fold() == Fold.COUNT;
    boolean isMail = Mail.of(clause).isPresent();
    long subjects = isMail ? mostMail() : subjects(clause.domain());
    long total = 0;
    for (long walked = 0; walked < subjects; ) {
      ScopedName scope = ScopedName.enter(clause.domain(), outer);
      boolean singly = termsLeft > 0 && !isMail;
      long taken = singly ? 1 : subjects - walked;
      if (!singly || choose(scope, walked)) {
        clause.filter().ifPresent(filter -> bound(filter, scope));
        long each = loop(aggregate, index + 1, scope);
        total =
            adds
                ? add(total, multiply(each, taken * statesOfEach(scope), aggregate), aggregate)
                : greater(total, each);
      }
      walked += taken;
    }
    return total;
  }

  /** The most messages that one event sends, or receives. */
  private long mostMail() {
    if (mostMail < 0) {
      mostMail = 0;
      Messages messages = trace.messages();
      for (int event = 0; event < trace.events().count(); event++) {
        mostMail =
            Math.max(
                mostMail,
                Math.max(
                    messages.firstSent(event + 1) - messages.firstSent(event),
                    messages.firstReceipt(event + 1) - messages.firstReceipt(event)));
      }
    }
    return mostMail;
  }

  /** How many processes, pairs, messages or keys the domain may have. */
  private long subjects(Domain domain) {
    int processes = schema.processes(domain).length;
    return switch (domain) {
      case Domain.Processes _, Domain.EventStates _ -> processes;
      case Domain.ProcessPairs _ -> processes * (processes - 1L);
      case Domain.MessageSet _ -> trace.messages().count();
      case Domain.StateHistory _ -> 1;
      case Domain.PresentKeys _, Domain.AllKeys _ ->
          schema.isAbsent(domain) ? 0 : trace.maps().get(RunSchema.mapOf(domain)).keyCount();
    };
  }

  /** Lets the name stand for the subject at this place; false if the domain never has that one. */
  private boolean choose(ScopedName name, long place) {
    int[] processes = schema.processes(name.domain);
    int count = processes.length;
    switch (name.domain) {
      case Domain.Processes _, Domain.EventStates _ -> name.subject = processes[(int) place];
      case Domain.ProcessPairs _ -> {
        name.outer.subject = processes[(int) (place % count)];
        name.subject = processes[(int) ((place + 1 + place / count) % count)];
      }
      default -> name.subject = (int) place;
    }
    return !(name.domain instanceof Domain.MessageSet set)
        || set.stage() != Expr.MessageStage.RECEIVED
        || trace.messages().receiveEvent(name.subject) != Messages.LOST;
  }

  /** How many members the domain has for each of its subjects. */
  private long statesOfEach(ScopedName name) {
    boolean history = name.domain instanceof Domain.StateHistory;
    if (!history && !(name.domain instanceof Domain.EventStates)) {
      return 1;
    }
    Expr seq =
        new Expr.StateProperty(
            new Expr.StateRef.Bound(name.name), Expr.Property.SEQ, name.domain.span());
    return reads.of(seq, name).high() + (history ? 1 : 0);
  }

  private static long magnitude(ValueBounds range) {
    return greater(Math.abs(range.low()), Math.abs(range.high()));
  }

  private static long greater(long a, long b) {
    return Long.compareUnsigned(a, b) > 0 ? a : b;
  }

  private static long add(long a, long b, Expr term) {
    if ((a | b | (a + b)) < 0) {
      throw overflow(term);
    }
    return a + b;
  }

  private static long multiply(long a, long b, Expr term) {
    if (Math.unsignedMultiplyHigh(a, b) != 0 || a * b < 0) {
      throw overflow(term);
    }
    return a * b;
  }

  private static QueryError overflow(Expr term) {
    return new QueryError(
        "this run's values could overflow this term past 64 bits; scale them down with //",
        term.span());
  }
}
