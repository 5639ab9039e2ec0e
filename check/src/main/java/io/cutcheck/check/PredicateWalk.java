package io.cutcheck.check;

import io.cutcheck.query.Expr;
import io.cutcheck.query.Expr.Domain;
import io.cutcheck.query.Expr.Fold;
import io.cutcheck.query.Query;
import io.cutcheck.query.Relation;
import io.cutcheck.query.Tabular;
import io.cutcheck.query.meter.OutOfSteps;
import io.cutcheck.trace.Trace;
import io.cutcheck.verify.limits.CheckerLimitReached;
import io.cutcheck.verify.witness.CutEvaluator;
import io.cutcheck.verify.witness.CutEvaluator.BoundMember;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Collects the {@link DecidingFacts} by walking down the predicate, into only those parts that
 * decide its value at the cut: the true side of an "or", the members that settle or most add to an
 * aggregate. Where a crowd of members adds up, only the tipping event's part in it is taken. The
 * values come from the independent checker's evaluator.
 */
final class PredicateWalk {
  private static final int MOST_SENTENCES = 5;
  private static final int MOST_VISITS = 2_000;
  private static final int MOST_AGGREGATES = 16;
  private static final OptionalLong TRUE = OptionalLong.of(1);
  private static final OptionalLong FALSE = OptionalLong.of(0);
  private static final OptionalLong NOT_KNOWN = OptionalLong.empty();

  private final Query query;
  private final WitnessValues values;
  private final CutEvaluator evaluator;
  private final DecidingFacts facts;
  private final ReadRecorder reads;
  private final Optional<TippingEvent> tipping;
  private final List<String> sentences = new ArrayList<>();
  private final Trace trace;
  private PathStory path;
  private boolean hasCompared;
  private Predicate<CutEvaluator> imbalance;
  private int visits;
  private int aggregates;

  /** Which way a number leans, if it is to give the comparison around it its value. */
  private enum Lean {
    HIGH,
    LOW,
    /** A part of a total that is anything but what it should be: a broken conservation law. */
    OFF;

    Lean opposite() {
      return this == OFF ? OFF : this == HIGH ? LOW : HIGH;
    }
  }

  PredicateWalk(
      Trace trace,
      Query query,
      WitnessValues values,
      DecidingFacts facts,
      Optional<TippingEvent> tipping) {
    this.reads = new ReadRecorder(trace, values.evaluator(), facts);
    this.tipping = tipping;
    this.trace = trace;
    this.query = query;
    this.values = values;
    this.evaluator = values.evaluator();
    this.facts = facts;
  }

  /** Walks, and gives a sentence for each of the first aggregates on the way. */
  List<String> sentences() {
    try {
      visit(query.predicate(), List.of(), TRUE);
    } catch (OutOfSteps | CheckerLimitReached | ArithmeticException _) {
      // A part can overflow on a member that its filter leaves out without the tipping event.
      sentences.add("The rest of the reason could not be worked out.");
    }
    return sentences;
  }

  /** If the walk met a computed value that is off: whether it is so at another cut. */
  Optional<Predicate<CutEvaluator>> imbalance() {
    return Optional.ofNullable(imbalance);
  }

  /** The expression's value is passed where it is known, since an aggregate's may be costly. */
  private void visit(Expr expr, List<BoundMember> scope, OptionalLong known) {
    if (visits++ > MOST_VISITS) {
      return;
    }
    reads.note(expr, scope);
    switch (expr) {
      case Expr.Not not ->
          visit(not.operand(), scope, known.stream().map(value -> 1 - value).findAny());
      case Expr.And _, Expr.Or _ -> {
        long settling = expr instanceof Expr.Or ? 1 : 0;
        if (known.orElse(settling) == settling) {
          visitFirstWorth(settling, expr.children(), scope);
        } else {
          expr.children().forEach(operand -> visit(operand, scope, known));
        }
      }
      case Expr.Extreme extreme ->
          visitFirstWorth(evaluator.value(expr, scope), extreme.operands(), scope);
      case Expr.Conditional choice -> {
        long condition = evaluator.value(choice.condition(), scope);
        visit(condition != 0 ? choice.then() : choice.otherwise(), scope, known);
        visit(choice.condition(), scope, OptionalLong.of(condition));
      }
      case Expr.Comparison comparison -> visitComparison(comparison, scope, known);
      case Expr.Aggregate aggregate -> visitAggregate(aggregate, scope, Lean.HIGH);
      case Tabular.Graph graph -> visitGraph(graph, scope);
      case Tabular.Statistic statistic -> visitStatistic(statistic, scope);
      default -> expr.children().forEach(child -> visit(child, scope, NOT_KNOWN));
    }
  }

  private void visitStatistic(Tabular.Statistic statistic, List<BoundMember> scope) {
    if (aggregates++ < MOST_AGGREGATES && sentences.size() < MOST_SENTENCES) {
      sentences.add(
          query.quote(statistic.span()) + " is " + evaluator.value(statistic, scope) + ".");
    }
    tipping.ifPresent(it -> it.addChanges(statistic, facts));
  }

  /** The first path that was met. */
  Optional<PathStory> path() {
    return Optional.ofNullable(path);
  }

  private void visitGraph(Tabular.Graph graph, List<BoundMember> scope) {
    graph.ends().ifPresent(ends -> visit(ends, scope, TRUE));
    if (aggregates++ >= MOST_AGGREGATES) {
      return;
    }
    List<CutEvaluator.PathEdge> edges = evaluator.pathOf(graph, scope);
    List<Optional<Integer>> births = new ArrayList<>();
    for (CutEvaluator.PathEdge edge :
        edges.subList(0, Math.min(edges.size(), PathStory.MOST_EDGES))) {
      DecidingFacts own = facts.emptyCopy();
      new PredicateWalk(trace, query, values, own, Optional.empty())
          .visitMember(edge.generator(), scope, edge.names(), TRUE);
      births.add(own.events().stream().max(Comparator.comparingInt(event -> trace.ranks()[event])));
      visitMember(edge.generator(), scope, edge.names(), TRUE);
    }
    Optional<PathStory> story =
        Optional.of(new PathStory(graph, edges, births)).filter(_ -> !edges.isEmpty());
    path = path == null ? story.orElse(null) : path;
    if (sentences.size() < MOST_SENTENCES) {
      sentences.add(
          story.map(it -> it.inWords(trace)).orElse(query.quote(graph.span()) + " is false."));
    }
  }

  private void visitComparison(Expr.Comparison it, List<BoundMember> scope, OptionalLong known) {
    boolean isTrue = known.orElseGet(() -> evaluator.value(it, scope)) != 0;
    Relation holding = isTrue ? it.relation() : it.relation().opposite();
    if (!hasCompared && (isComputed(it.left()) || isComputed(it.right()))) {
      hasCompared = true;
      sentences.addFirst(compare(it, scope));
      if (holding == Relation.NOT_EQUAL) {
        imbalance = at -> at.value(it.left(), scope) != at.value(it.right(), scope);
      }
    }
    Lean left =
        switch (holding) {
          case LESS, AT_MOST -> Lean.LOW;
          case NOT_EQUAL -> hasSum(it) ? Lean.OFF : Lean.HIGH;
          default -> Lean.HIGH;
        };
    visitNumber(it.left(), scope, left);
    visitNumber(it.right(), scope, holding == Relation.EQUAL ? left : left.opposite());
    if (holding == Relation.NOT_EQUAL
        && it.left() instanceof Expr.VariableOf one
        && it.right() instanceof Expr.VariableOf other
        && one.variable().equals(other.variable())) {
      facts.disagreements.add(List.of(reads.read(one, scope), reads.read(other, scope)));
    }
  }

  private static boolean isComputed(Expr side) {
    return side instanceof Expr.Arithmetic
        || side instanceof Expr.Abs
        || side instanceof Expr.Aggregate it && it.fold() == Fold.SUM;
  }

  /** By how much: the two sides at the cut and, if that differs, without the tipping event. */
  private String compare(Expr.Comparison it, List<BoundMember> scope) {
    long left = values.of(it.left(), scope);
    long right = values.of(it.right(), scope);
    String now = left + " against " + right;
    String earlier =
        tipping
            .map(TippingEvent::before)
            .map(at -> at.value(it.left(), scope) + " against " + at.value(it.right(), scope))
            .orElse(now);
    String which = it == query.predicate() ? "comparison" : "comparison " + query.quote(it.span());
    BigInteger gap = BigInteger.valueOf(left).subtract(BigInteger.valueOf(right)).abs();
    return (earlier.equals(now)
            ? "The " + which + " is "
            : "That takes the " + which + " from " + earlier + " to ")
        + now
        + (left == right ? "." : ", a difference of " + gap + ".");
  }

  private void visitNumber(Expr expr, List<BoundMember> scope, Lean lean) {
    switch (expr) {
      case Expr.Aggregate aggregate -> visitAggregate(aggregate, scope, lean);
      case Expr.Negate it -> visitNumber(it.operand(), scope, lean.opposite());
      case Expr.Abs it -> visitNumber(it.operand(), scope, hasSum(it) ? Lean.OFF : lean);
      case Expr.Arithmetic(Expr.Operator operator, Expr left, Expr right, _) -> {
        visitNumber(left, scope, lean);
        visitNumber(right, scope, operator == Expr.Operator.SUBTRACT ? lean.opposite() : lean);
      }
      case Expr _ when lean == Lean.OFF && tipping.isPresent() ->
          tipping.get().addChanges(expr, facts);
      default -> visit(expr, scope, NOT_KNOWN);
    }
  }

  private static boolean hasSum(Expr expr) {
    return expr instanceof Expr.Aggregate it && it.fold() == Fold.SUM
        || expr.children().stream().anyMatch(PredicateWalk::hasSum);
  }

  /** Visits the first operand with that value, or all of them if none has it. */
  private void visitFirstWorth(long wanted, List<Expr> operands, List<BoundMember> scope) {
    operands.stream()
        .filter(operand -> evaluator.value(operand, scope) == wanted)
        .findFirst()
        .ifPresentOrElse(
            operand -> visit(operand, scope, OptionalLong.of(wanted)),
            () -> operands.forEach(operand -> visit(operand, scope, NOT_KNOWN)));
  }

  private void visitAggregate(Expr.Aggregate aggregate, List<BoundMember> outer, Lean lean) {
    if (aggregates++ >= MOST_AGGREGATES) {
      return;
    }
    var summary = new AggregateSummary(aggregate, outer, values, facts);
    // The terms of a total that is off are innocent, however large or few they are.
    boolean anonymous = summary.isCrowd() || aggregate.fold() == Fold.SUM && lean == Lean.OFF;
    if (sentences.size() < MOST_SENTENCES) {
      sentences.add(summary.sentence(query, lean == Lean.HIGH));
    }
    if (lean == Lean.LOW) {
      summary.uncounted().forEach(members -> visitMember(aggregate, outer, members, FALSE));
    }
    boolean counts = aggregate.fold() == Fold.ANY || aggregate.fold() == Fold.COUNT;
    OptionalLong body = counts ? TRUE : NOT_KNOWN;
    if (anonymous && tipping.isPresent()) {
      tipping.get().addChanges(aggregate, facts);
      messagesOfTipping(aggregate, outer).forEach(it -> visitMember(aggregate, outer, it, body));
    } else if (!anonymous || lean == Lean.HIGH && aggregate.fold() != Fold.ALL) {
      summary.deciding().forEach(members -> visitMember(aggregate, outer, members, body));
    }
    if (summary.deciding().isEmpty()) {
      Set<String> own = new HashSet<>();
      aggregate.clauses().forEach(clause -> own.addAll(clause.domain().names()));
      aggregate.children().forEach(part -> reads.noteSoughtKeys(part, outer, own));
      if (aggregate.fold() == Fold.ANY && sentences.size() < MOST_SENTENCES) {
        new MissedDeadline(trace, query, evaluator, facts)
            .inWords(aggregate, outer)
            .ifPresent(sentences::add);
      }
    }
  }

  /** Those of the tipping event's messages that an aggregate over messages would count. */
  private List<List<BoundMember>> messagesOfTipping(
      Expr.Aggregate aggregate, List<BoundMember> outer) {
    if (aggregate.clauses().size() > 1
        || !(aggregate.domain() instanceof Domain.MessageSet domain)) {
      return List.of();
    }
    return tipping
        .orElseThrow()
        .messages()
        .filter(
            message -> domain.stage() != Expr.MessageStage.RECEIVED || facts.isReceived(message))
        .mapToObj(message -> List.of(new BoundMember(domain.name(), domain, message, 0)))
        .filter(
            names ->
                aggregate.children().reversed().stream()
                    .allMatch(part -> evaluator.value(part, concat(outer, names)) != 0))
        .toList();
  }

  private void visitMember(
      Expr.Aggregate aggregate,
      List<BoundMember> outer,
      List<BoundMember> members,
      OptionalLong body) {
    members.forEach(facts::addBinding);
    List<BoundMember> scope = concat(outer, members);
    visit(aggregate.body(), scope, body);
    int names = outer.size();
    for (Expr.Clause clause : aggregate.clauses()) {
      if (clause.domain() instanceof Domain.PresentKeys present) {
        reads.addEntry(present.map(), facts.keyText(scope.get(names)), scope.subList(0, names));
      }
      names += clause.domain().names().size();
      if (clause.filter().isPresent()) {
        visit(clause.filter().get(), scope.subList(0, names), TRUE);
      }
    }
  }

  private static List<BoundMember> concat(List<BoundMember> outer, List<BoundMember> inner) {
    return Stream.concat(outer.stream(), inner.stream()).toList();
  }
}
