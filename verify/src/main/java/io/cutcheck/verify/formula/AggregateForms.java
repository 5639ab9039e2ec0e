package io.cutcheck.verify.formula;

import io.cutcheck.query.Expr.MessageStage;
import io.cutcheck.query.Lists;
import io.cutcheck.verify.formula.JoinFormula.Aggregate;
import io.cutcheck.verify.formula.JoinFormula.Constant;
import io.cutcheck.verify.formula.JoinFormula.Fold;
import io.cutcheck.verify.formula.JoinFormula.Operation;
import io.cutcheck.verify.formula.JoinFormula.Operator;
import io.cutcheck.verify.formula.JoinFormula.Read;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Makes aggregates in the form that is cheapest to join or write out. Each keeps its value. */
public final class AggregateForms {
  private AggregateForms() {}

  /** The conjuncts that ignore its names stand outside. A single inner {@code any} is merged in. */
  static JoinFormula any(Block given) {
    Block members = tidied(Fold.ANY, given, Constant.TRUE).members();
    List<JoinFormula> inside = new ArrayList<>();
    List<JoinFormula> outside = new ArrayList<>();
    members
        .conjuncts()
        .forEach(
            it -> (Collections.disjoint(it.names(), members.names()) ? outside : inside).add(it));
    List<JoinFormula> nested =
        Lists.filter(inside, it -> it instanceof Aggregate a && a.fold() == Fold.ANY);
    if (nested.size() == 1) {
      inside.removeAll(nested);
      outside.add(
          any(new Block(members.names(), inside).and(((Aggregate) nested.getFirst()).members())));
    } else if (!inside.isEmpty()
        || !Lists.all(
            members.names(),
            it -> it instanceof Name.States s && s.isCurrent() && s.processes().length > 0)) {
      outside.add(JoinFormula.any(new Block(members.names(), inside)));
    }
    return JoinFormula.junction(Operator.AND, outside);
  }

  /** "x if c else 0" adds x where c holds, and a sum of sums is one sum. */
  static JoinFormula sum(Block members, JoinFormula body) {
    if (members.conjuncts().contains(Constant.FALSE)) {
      return Constant.FALSE;
    }
    if (body instanceof Aggregate inner && inner.fold() == Fold.SUM) {
      return sum(members.and(inner.members()), inner.value());
    }
    if (body instanceof Operation(Operator operator, List<JoinFormula> parts)
        && operator == Operator.CHOICE) {
      if (parts.getLast().equals(Constant.FALSE)) {
        return sum(members.and(Block.of(parts.getFirst())), parts.get(1));
      } else if (parts.get(1).equals(Constant.FALSE)) {
        return sum(members.and(Block.of(parts.getFirst().negated())), parts.getLast());
      }
    }
    return tidied(Fold.SUM, members, body);
  }

  static JoinFormula extreme(Fold fold, Block members, JoinFormula body) {
    if (body instanceof Constant) {
      return JoinFormula.of(Operator.CHOICE, any(members), body, Constant.FALSE);
    }
    if (body instanceof Operation(Operator operator, List<JoinFormula> parts)) {
      if (operator == Operator.SUBTRACT && parts.getFirst().equals(Constant.FALSE)) {
        return negative(extreme(fold == Fold.MAX ? Fold.MIN : Fold.MAX, members, parts.getLast()));
      } else if (operator == Operator.CHOICE
          && fold == Fold.MAX
          && parts.subList(1, 3).equals(List.of(Constant.TRUE, Constant.FALSE))) {
        return JoinFormula.of(
            operator, any(members.and(Block.of(parts.getFirst()))), Constant.TRUE, Constant.FALSE);
      }
    }
    return tidied(fold, members, body);
  }

  /** Aggregates that add up to this one. Each map in a sum has holders of its own. */
  public static List<Aggregate> byMap(Aggregate whole) {
    List<JoinFormula> parts =
        whole
            .value()
            .flattened()
            .filter(it -> it instanceof Operation || it instanceof Read)
            .toList();
    return whole.fold() == Fold.SUM
            && whole.value() instanceof Operation sum
            && Lists.all(
                parts,
                it ->
                    it instanceof Read read
                        ? read.isEntry()
                        : ((Operation) it).operator() == Operator.ADD)
        ? Lists.flatMap(sum.operands(), it -> byMap(new Aggregate(Fold.SUM, whole.members(), it)))
        : List.of(whole);
  }

  static JoinFormula negative(JoinFormula value) {
    return value instanceof Operation(Operator operator, List<JoinFormula> parts)
            && operator == Operator.SUBTRACT
            && parts.getFirst().equals(Constant.FALSE)
        ? parts.getLast()
        : JoinFormula.of(Operator.SUBTRACT, Constant.FALSE, value);
  }

  /** One sum less another that adds the same for some of its members: the sum over the others. */
  static Optional<JoinFormula> less(JoinFormula whole, JoinFormula part) {
    if (!(whole instanceof Aggregate all
        && all.fold() == Fold.SUM
        && part instanceof Aggregate some
        && some.fold() == Fold.SUM)) {
      return Optional.empty();
    }
    for (Name name : all.members().names()) {
      if (name instanceof Name.Messages it
          && it.stage() == MessageStage.SENT
          && extraConjuncts(at(MessageStage.RECEIVED, it, all), some)
              .equals(Optional.of(List.of()))) {
        return Optional.of(at(MessageStage.IN_FLIGHT, it, all));
      }
    }
    return extraConjuncts(all, some)
        .map(it -> Block.of(JoinFormula.junction(Operator.AND, it).negated()))
        .map(others -> sum(all.members().and(others), all.value()));
  }

  private static Optional<List<JoinFormula>> extraConjuncts(Aggregate all, Aggregate some) {
    List<JoinFormula> own = all.members().conjuncts();
    return NameMatch.of(some.members().names(), all.members().names())
        .filter(match -> NameMatch.alike(all.value(), match.in(some.value())))
        .map(match -> match.in(some.members().conjuncts()))
        .filter(theirs -> NameMatch.except(own, theirs).isEmpty())
        .map(theirs -> NameMatch.except(theirs, own));
  }

  private static Aggregate at(MessageStage stage, Name.Messages name, Aggregate aggregate) {
    Name other = new Name.Messages(name.number(), name.written(), stage);
    return (Aggregate) new NameMatch(Map.of(name, other)).in(aggregate);
  }

  /** A sent message that is none of the received ones is in flight. */
  private static Aggregate tidied(Fold kind, Block members, JoinFormula value) {
    for (JoinFormula conjunct : members.conjuncts()) {
      if (conjunct.negated()
              instanceof Aggregate(Fold fold, Block(List<Name> names, List<JoinFormula> tests), _)
          && fold == Fold.ANY
          && names.size() == 1
          && tests.size() == 1
          && names.getFirst() instanceof Name.Messages twin
          && twin.stage() == MessageStage.RECEIVED
          && tests.getFirst() instanceof Operation same
          && same.operator() == Operator.EQUAL) {
        for (Name name : members.names()) {
          if (name instanceof Name.Messages it
              && it.stage() == MessageStage.SENT
              && same.operands()
                  .containsAll(List.of(JoinFormula.member(it), JoinFormula.member(twin)))) {
            Block rest =
                new Block(
                    members.names(), NameMatch.except(members.conjuncts(), List.of(conjunct)));
            Aggregate narrower = at(MessageStage.IN_FLIGHT, it, new Aggregate(kind, rest, value));
            return tidied(kind, narrower.members(), narrower.value());
          }
        }
      }
    }
    List<JoinFormula> conjuncts =
        Lists.flatMap(
            ConditionForms.both(members.conjuncts()).parts(Operator.AND),
            it -> ConditionForms.factored(it));
    return new Aggregate(kind, new Block(members.names(), conjuncts), value);
  }
}
