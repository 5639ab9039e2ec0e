package io.cutcheck.verify.formula;

import io.cutcheck.query.Lists;
import io.cutcheck.verify.formula.JoinFormula.Aggregate;
import io.cutcheck.verify.formula.JoinFormula.Apply;
import io.cutcheck.verify.formula.JoinFormula.Attribute;
import io.cutcheck.verify.formula.JoinFormula.Before;
import io.cutcheck.verify.formula.JoinFormula.Constant;
import io.cutcheck.verify.formula.JoinFormula.Fold;
import io.cutcheck.verify.formula.JoinFormula.Operation;
import io.cutcheck.verify.formula.JoinFormula.Position;
import io.cutcheck.verify.formula.JoinFormula.Reached;
import io.cutcheck.verify.formula.JoinFormula.Read;
import io.cutcheck.verify.formula.JoinFormula.Time;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/** Puts some names in the place of others, so that two aggregates can be compared. */
public record NameMatch(Map<Name, Name> replacements) {

  /** Nothing, unless each name ranges over the same as the one that takes its place. */
  public static Optional<NameMatch> of(List<Name> from, List<Name> to) {
    Map<Name, Name> replacements = new HashMap<>();
    for (int i = 0; from.size() == to.size() && i < from.size(); i++) {
      if (rangeAlike(from.get(i), to.get(i)) && !replacements.containsValue(to.get(i))) {
        replacements.put(from.get(i), to.get(i));
      }
    }
    boolean isWhole = replacements.size() == Math.max(from.size(), to.size());
    return isWhole ? Optional.of(new NameMatch(replacements)) : Optional.empty();
  }

  /** Whether two formulas differ only in the names that they bind. */
  static boolean alike(JoinFormula one, JoinFormula other) {
    return one.getClass() == other.getClass()
        && (one.equals(other)
            || one.hasAggregate()
                && of(boundIn(other), boundIn(one))
                    .filter(it -> it.in(other).equals(one))
                    .isPresent());
  }

  private static List<Name> boundIn(JoinFormula formula) {
    return formula
        .flattened()
        .flatMap(it -> it instanceof Aggregate a ? a.members().names().stream() : Stream.empty())
        .toList();
  }

  private static boolean rangeAlike(Name one, Name other) {
    return switch (one) {
      case Name.States a ->
          other instanceof Name.States b
              && a.tense() == b.tense()
              && Arrays.equals(a.processes(), b.processes());
      case Name.Messages a -> other instanceof Name.Messages b && a.stage() == b.stage();
      case Name.Keys a -> other instanceof Name.Keys b && a.map() == b.map();
    };
  }

  public JoinFormula in(JoinFormula formula) {
    return switch (formula) {
      case Constant _ -> formula;
      case Read it -> new Read(in(it.state()), it.table(), in(it.key()));
      case Attribute it -> new Attribute(in(it.name()), it.function());
      case Position it -> new Position(in(it.state()), it.axis());
      case Time it -> new Time(in(it.state()), it.order(), it.chain());
      case Apply it -> new Apply(it.function(), in(it.operand()), it.least(), it.greatest());
      case Operation it -> new Operation(it.operator(), in(it.operands()));
      case Before it -> new Before(in(it.earlier()), in(it.later()));
      case Reached it -> new Reached(in(it.state()));
      case Aggregate(
              Fold fold,
              Block(List<Name> names, List<JoinFormula> conjuncts),
              JoinFormula value) ->
          new Aggregate(fold, new Block(Lists.map(names, this::in), in(conjuncts)), in(value));
    };
  }

  List<JoinFormula> in(List<JoinFormula> formulas) {
    return Lists.map(formulas, this::in);
  }

  private StatePath in(StatePath path) {
    return new StatePath(in(path.name()), path.source(), path.back());
  }

  private Name in(Name name) {
    return replacements.getOrDefault(name, name);
  }

  /** Those of some formulas that are like none of the others. */
  static List<JoinFormula> except(List<JoinFormula> formulas, List<JoinFormula> others) {
    return Lists.filter(formulas, it -> Lists.none(others, other -> alike(it, other)));
  }
}
