package io.cutcheck.check;

import io.cutcheck.query.Expr;
import io.cutcheck.query.Lists;
import io.cutcheck.query.Query;
import io.cutcheck.query.Relation;
import io.cutcheck.query.UnboundNames;
import io.cutcheck.trace.Trace;
import io.cutcheck.verify.witness.CutEvaluator;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Says what became of something that an {@code any} has looked for in vain, within some time: who
 * was waiting, and whether it came at another time or never.
 */
record MissedDeadline(Trace trace, Query query, CutEvaluator evaluator, DecidingFacts facts) {
  /** The {@code any} is false. Nothing, unless one of its conditions compares timestamps. */
  Optional<String> inWords(Expr.Aggregate any, List<CutEvaluator.BoundMember> outer) {
    List<Expr> limits =
        any.children().stream()
            .flatMap(MissedDeadline::conjuncts)
            .filter(it -> isLimit(it, any))
            .toList();
    if (limits.isEmpty()) {
      return Optional.empty();
    }
    String waiting =
        outer.reversed().stream()
            .filter(it -> UnboundNames.of(any).contains(it.name()) && isPlaced(it))
            .findFirst()
            .map(it -> "For " + placed(it) + ", it")
            .orElse("It");
    var untimed = (Expr.Aggregate) any.mapChildren(it -> without(limits, it));
    List<List<CutEvaluator.BoundMember>> found = new ArrayList<>();
    evaluator.forEachMemberWith(true, untimed, outer, (names, _) -> found.add(names.get()));
    if (found.isEmpty()) {
      return Optional.of(waiting + " never comes, even without the limit on time.");
    }
    List<CutEvaluator.BoundMember> scope = Lists.concat(outer, found.getFirst());
    String where =
        found.getFirst().stream()
            .filter(MissedDeadline::isPlaced)
            .findFirst()
            .map(it -> ", as with " + placed(it))
            .orElse("");
    return limits.stream()
        .filter(it -> evaluator.value(it, scope) == 0)
        .findFirst()
        .map(
            it ->
                "%s comes only at other times%s, where %s is %d against %d."
                    .formatted(
                        waiting,
                        where,
                        query.quote(it.span()),
                        evaluator.value(it.children().getFirst(), scope),
                        evaluator.value(it.children().getLast(), scope)));
  }

  private static Stream<Expr> conjuncts(Expr expr) {
    return expr instanceof Expr.And and
        ? and.operands().stream().flatMap(MissedDeadline::conjuncts)
        : Stream.of(expr);
  }

  /** Whether it bounds the time of one of the aggregate's own states. */
  private static boolean isLimit(Expr condition, Expr.Aggregate any) {
    return condition instanceof Expr.Comparison it
        && it.relation() != Relation.EQUAL
        && it.relation() != Relation.NOT_EQUAL
        && it.contains(
            part ->
                part instanceof Expr.StateProperty read
                    && read.property() == Expr.Property.TS
                    && read.state()
                        .boundName()
                        .filter(
                            name -> Lists.any(any.clauses(), clause -> clause.domain().binds(name)))
                        .isPresent());
  }

  private static Expr without(List<Expr> limits, Expr condition) {
    return limits.contains(condition)
        ? new Expr.BooleanLiteral(true, condition.span())
        : condition instanceof Expr.And
            ? condition.mapChildren(it -> without(limits, it))
            : condition;
  }

  private static boolean isPlaced(CutEvaluator.BoundMember name) {
    return name.domain() instanceof Expr.Domain.MessageSet || name.state() > 0;
  }

  private String placed(CutEvaluator.BoundMember name) {
    Reason.Place place =
        name.domain() instanceof Expr.Domain.MessageSet
            ? Reason.Place.of(trace, trace.messages().sendEvent(name.member()))
            : Reason.Place.of(trace, name.member(), name.state());
    return facts.describe(name) + " (" + place.inWords() + ")";
  }
}
