package io.cutcheck.verify.ground;

import io.cutcheck.verify.formula.JoinFormula;
import io.cutcheck.verify.formula.JoinFormula.Aggregate;
import io.cutcheck.verify.formula.JoinFormula.Attribute;
import io.cutcheck.verify.formula.JoinFormula.Axis;
import io.cutcheck.verify.formula.JoinFormula.Before;
import io.cutcheck.verify.formula.JoinFormula.Position;
import io.cutcheck.verify.formula.JoinFormula.Read;
import io.cutcheck.verify.formula.Name;
import io.cutcheck.verify.formula.StatePath;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Finds what a formula reads of the names that the loops around it bind. */
final class FreeNames {
  private final Set<Name> ofLoops = new HashSet<>();

  /** Call it before asking about anything inside the aggregate. */
  void enter(Aggregate aggregate) {
    ofLoops.addAll(aggregate.members().names());
  }

  Set<Name> of(JoinFormula formula) {
    Set<Name> names = formula.names();
    names.retainAll(ofLoops);
    return names;
  }

  /** The innermost parts that use the name. */
  static List<JoinFormula> reads(Name name, Stream<JoinFormula> formulas) {
    return formulas
        .flatMap(JoinFormula::flattened)
        .filter(it -> usedDirectly(it).contains(name))
        .distinct()
        .toList();
  }

  private static List<Name> usedDirectly(JoinFormula formula) {
    return switch (formula) {
      case Read it -> List.of(it.state().name());
      case Attribute it -> List.of(it.name());
      case Position it -> List.of(it.state().name());
      case Before it -> List.of(it.earlier().name(), it.later().name());
      default -> List.of();
    };
  }

  /**
   * Formulas through which alone this one depends on the free names: its largest parts that use no
   * other names and have no aggregate, and the names that it uses together with others.
   */
  List<JoinFormula> inputs(JoinFormula formula, Set<Name> free) {
    Set<Name> used = of(formula);
    if (Collections.disjoint(used, free)) {
      return List.of();
    }
    if (free.containsAll(used) && !formula.hasAggregate()) {
      return List.of(formula);
    }
    return Stream.concat(
            usedDirectly(formula).stream().filter(free::contains).map(JoinFormula::member),
            formula.operands().stream().flatMap(it -> inputs(it, free).stream()))
        .distinct()
        .toList();
  }

  /** The names of which each member gives one of the inputs another value. */
  static Set<Name> identifiedBy(List<JoinFormula> inputs) {
    return inputs.stream()
        .filter(
            input ->
                input instanceof Attribute it
                        && (it.function() == JoinFormula.ITSELF || it.name() instanceof Name.Keys)
                    || input instanceof Position(StatePath path, Axis _)
                        && path.name() instanceof Name.States states
                        && states.isCurrent())
        .map(input -> usedDirectly(input).getFirst())
        .collect(Collectors.toSet());
  }
}
