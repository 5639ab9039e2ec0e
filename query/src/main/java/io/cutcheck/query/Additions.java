package io.cutcheck.query;

import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * The columns that a run is given before a query is asked of it: the derived variables that the
 * query reads, and for each column whose values a {@code distinct} counts, a map that has those as
 * its keys.
 *
 * @param derived in the suite's order
 * @param definition their text
 * @param counted one expression for each such column, by the name of its map
 */
public record Additions(
    List<DerivedVariable> derived, String definition, SortedMap<String, Expr> counted) {
  static final Additions NONE = new Additions(List.of(), "", Collections.emptySortedMap());

  /** A {@code finally} is evaluated at one cut, and needs no list of values. */
  static Additions of(
      Modality modality, Expr predicate, List<DerivedVariable> derived, String definition) {
    SortedMap<String, Expr> counted = new TreeMap<>();
    for (Expr part :
        modality == Modality.FINALLY ? List.<Expr>of() : predicate.descendants().toList()) {
      if (part instanceof Tabular.Distinct distinct) {
        distinct
            .values()
            .forEach(read -> mapOfValues(read).ifPresent(name -> counted.put(name, read)));
      }
    }
    return derived.isEmpty() && counted.isEmpty()
        ? NONE
        : new Additions(
            List.copyOf(derived), definition, Collections.unmodifiableSortedMap(counted));
  }

  /**
   * If the expression reads a column, and then at most calculates with literals, the name of the
   * map of its values.
   */
  public static Optional<String> mapOfValues(Expr read) {
    if (read
        instanceof
        Expr.Arithmetic(Expr.Operator operator, Expr left, Expr.IntegerLiteral right, _)) {
      return mapOfValues(left).map(name -> operator + " " + right.value() + " " + name);
    }
    return Optional.ofNullable(
            switch (read) {
              case Expr.VariableOf it -> "variable " + it.variable();
              case Expr.FieldOf it -> "field " + it.field();
              case Expr.MapEntry it -> "map " + it.map().map();
              case Expr.StateProperty it when it.property() == Expr.Property.LABEL -> "labels";
              case Expr.EnvelopeOf it
                  when it.part() == Expr.Envelope.SRC || it.part() == Expr.Envelope.DST ->
                  "names";
              case Expr.NameOf _ -> "names";
              default -> null;
            })
        .map("cutcheck.values of "::concat);
  }

  /**
   * The steps that the derived variables of one question may take, whatever its budget: a few
   * seconds at 2 million events.
   */
  public static long mostSteps(int events) {
    return 100_000_000 + 2_000L * events;
  }

  public boolean isEmpty() {
    return derived.isEmpty() && counted.isEmpty();
  }

  /** Equal for two questions only if they add the same to any run. */
  public static Object keyOf(Question question) {
    Additions own = question.query().additions();
    Map<String, UnsetType> unset = new HashMap<>(question.unset());
    unset.keySet().retainAll(own.mentioned());
    return List.of(own.definition, Set.copyOf(own.counted.keySet()), unset);
  }

  /** The names and literals in the rules of its derived variables. */
  Set<String> mentioned() {
    Set<String> texts = new HashSet<>();
    derived.forEach(
        it -> it.rules().forEach(rule -> texts.addAll(DeclaredAbsences.mentionedIn(rule))));
    return texts;
  }

  /** Adds the derived maps, which may have no key in a healthy run. */
  Map<String, UnsetType> declaredIn(Map<String, UnsetType> unset) {
    if (derived.isEmpty()) {
      return unset;
    }
    Map<String, UnsetType> all = new HashMap<>(unset);
    derived.stream().filter(it -> it.type().hasKeys()).forEach(it -> all.put(it.name(), it.type()));
    return all;
  }
}
