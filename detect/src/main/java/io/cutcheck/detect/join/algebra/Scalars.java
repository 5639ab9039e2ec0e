package io.cutcheck.detect.join.algebra;

import io.cutcheck.query.Lists;
import it.unimi.dsi.fastutil.objects.ObjectArraySet;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Builds scalars with constants folded and negations pushed in, and inspects them. */
public final class Scalars {
  private Scalars() {}

  public static Scalar apply(ScalarOperator operator, Scalar... operands) {
    return apply(operator, List.of(operands));
  }

  public static Scalar apply(ScalarOperator operator, List<Scalar> operands) {
    if (operator == ScalarOperator.AND || operator == ScalarOperator.OR) {
      return connect(operator, operands);
    }
    if (Lists.all(operands, Scalar.Literal.class::isInstance)) {
      long[] values = operands.stream().mapToLong(it -> ((Scalar.Literal) it).value()).toArray();
      return new Scalar.Literal(operator.apply(values));
    }
    if (operator == ScalarOperator.IF && operands.getFirst() instanceof Scalar.Literal(long test)) {
      return operands.get(test != 0 ? 1 : 2);
    }
    if (operator == ScalarOperator.MULTIPLY && operands.contains(Scalar.Literal.FALSE)) {
      return Scalar.Literal.FALSE;
    }
    return operator == ScalarOperator.NOT
        ? not(operands.getFirst())
        : new Scalar.Apply(operator, operands);
  }

  public static Scalar and(List<Scalar> operands) {
    return connect(ScalarOperator.AND, operands);
  }

  public static Scalar not(Scalar operand) {
    if (operand instanceof Scalar.Literal(long value)) {
      return new Scalar.Literal(1 - value);
    }
    if (operand instanceof Scalar.Apply(ScalarOperator operator, List<Scalar> inner)) {
      if (operator == ScalarOperator.NOT) {
        return inner.getFirst();
      }
      if (operator == ScalarOperator.AND || operator == ScalarOperator.OR) {
        return connect(
            operator == ScalarOperator.AND ? ScalarOperator.OR : ScalarOperator.AND,
            Lists.map(inner, Scalars::not));
      }
    }
    return new Scalar.Apply(ScalarOperator.NOT, List.of(operand));
  }

  /** Whether some members meet the conditions. An {@code any} directly inside is merged in. */
  static Scalar exists(List<BoundName> names, List<Scalar> conditions) {
    List<BoundName> allNames = new ArrayList<>(names);
    List<Scalar> flat = new ArrayList<>();
    for (Scalar condition : operandsOf(ScalarOperator.AND, and(conditions))) {
      if (condition instanceof Scalar.Reduce inner
          && inner.reduction() == Scalar.Reduction.EXISTS
          && Collections.disjoint(allNames, inner.names())) {
        allNames.addAll(inner.names());
        flat.addAll(inner.conditions());
      } else {
        flat.add(condition);
      }
    }
    return reduce(Scalar.Reduction.EXISTS, allNames, flat, Scalar.Literal.TRUE);
  }

  static Scalar reduce(
      Scalar.Reduction reduction, List<BoundName> names, List<Scalar> conditions, Scalar body) {
    Scalar condition = and(conditions);
    return condition.equals(Scalar.Literal.FALSE) || body.equals(Scalar.Literal.FALSE)
        ? Scalar.Literal.FALSE
        : new Scalar.Reduce(reduction, names, operandsOf(ScalarOperator.AND, condition), body);
  }

  /** The operands of an {@code and} or an {@code or}. Anything else is its own only operand. */
  public static List<Scalar> operandsOf(ScalarOperator connective, Scalar scalar) {
    if (scalar.equals(
        connective == ScalarOperator.AND ? Scalar.Literal.TRUE : Scalar.Literal.FALSE)) {
      return List.of();
    }
    return scalar instanceof Scalar.Apply apply && apply.operator() == connective
        ? apply.operands()
        : List.of(scalar);
  }

  /** The scalar and all that is inside it. */
  public static Stream<Scalar> parts(Scalar scalar) {
    return breadthFirst(scalar).stream();
  }

  /** Those of its {@link #parts} that read a map. */
  public static List<Scalar.OfEntry> entries(Scalar scalar) {
    List<Scalar.OfEntry> entries = new ArrayList<>();
    for (Scalar part : breadthFirst(scalar)) {
      if (part instanceof Scalar.OfEntry entry) {
        entries.add(entry);
      }
    }
    return entries;
  }

  private static List<Scalar> breadthFirst(Scalar scalar) {
    List<Scalar> found = new ArrayList<>();
    found.add(scalar);
    for (int i = 0; i < found.size(); i++) {
      found.addAll(found.get(i).operands());
    }
    return found;
  }

  /** Whether the scalar, or one inside it, passes the test. */
  public static boolean contains(Scalar scalar, Predicate<Scalar> test) {
    if (test.test(scalar)) {
      return true;
    }
    List<Scalar> operands = scalar.operands();
    for (int at = 0, count = operands.size(); at < count; at++) {
      if (contains(operands.get(at), test)) {
        return true;
      }
    }
    return false;
  }

  /** How many {@link #parts} it has. */
  public static int size(Scalar scalar) {
    int size = 1;
    for (Scalar operand : scalar.operands()) {
      size += size(operand);
    }
    return size;
  }

  /** The names that the scalar reads and does not bind, in the order of their first use. */
  public static Set<BoundName> freeNames(Scalar scalar) {
    Set<BoundName> names = new ObjectArraySet<>();
    addFreeNames(scalar, names);
    return names;
  }

  private static void addFreeNames(Scalar scalar, Set<BoundName> names) {
    switch (scalar) {
      case Scalar.Apply(_, List<Scalar> operands) -> {
        for (int at = 0, count = operands.size(); at < count; at++) {
          addFreeNames(operands.get(at), names);
        }
      }
      case Scalar.OfState read -> names.add(read.state().name());
      case Scalar.Running read -> names.add(read.state().name());
      case Scalar.Literal _, Scalar.AtFullCut _ -> {}
      case Scalar.OfMessage read -> names.add(read.message());
      case Scalar.OfKey read -> names.add(read.key());
      case Scalar.OfEntry read -> {
        names.add(read.state().name());
        addFreeNames(read.key(), names);
      }
      case Scalar.KeyNumber number -> addFreeNames(number.key(), names);
      case Scalar.HappensBefore it -> it.states().forEach(state -> names.add(state.name()));
      case Scalar.Reduce reduce -> {
        Set<BoundName> inside = new ObjectArraySet<>();
        reduce.conditions().forEach(condition -> addFreeNames(condition, inside));
        addFreeNames(reduce.body(), inside);
        reduce.names().forEach(inside::remove);
        names.addAll(inside);
      }
    }
  }

  public static boolean hasAggregate(Scalar scalar) {
    return contains(scalar, Scalar.Reduce.class::isInstance);
  }

  /** Whether the value follows from the member of this name alone, whatever else the cut holds. */
  public static boolean readsOnly(Scalar scalar, BoundName name) {
    Set<BoundName> read = freeNames(scalar);
    return read.size() == 1 && read.contains(name) && ignoresCut(scalar);
  }

  /** Whether the value follows from the members of its names, whatever else the cut holds. */
  public static boolean ignoresCut(Scalar scalar) {
    return !contains(
        scalar, part -> part instanceof Scalar.Reduce || part instanceof Scalar.AtFullCut);
  }

  public static boolean isEquality(Scalar scalar) {
    return scalar instanceof Scalar.Apply apply && apply.operator() == ScalarOperator.EQUAL;
  }

  public static Scalar nameOf(StateTerm state) {
    return new Scalar.OfState(state.base(), Scalar.StateAttribute.NAME, null);
  }

  public static Scalar seqOf(StateTerm state) {
    return new Scalar.OfState(state, Scalar.StateAttribute.SEQ, null);
  }

  /** {@link Scalar.AtFullCut} as an aggregate: no process has an event left. */
  public static Scalar allDone(int processes) {
    BoundName name = BoundName.currentState(IntStream.range(0, processes).toArray(), null);
    Scalar last = new Scalar.OfState(StateTerm.of(name), Scalar.StateAttribute.LAST_SEQ, null);
    return not(
        exists(
            List.of(name), List.of(apply(ScalarOperator.LESS, seqOf(StateTerm.of(name)), last))));
  }

  /**
   * The scalar with another state and key in place of an entry's, wherever it reads those outside
   * of aggregates. It keeps its operators, and the entries at the keys of other names.
   */
  public static Scalar restated(Scalar scalar, Scalar.OfEntry entry, StateTerm state, Scalar key) {
    UnaryOperator<StateTerm> replace = it -> it.equals(entry.state()) ? state : it;
    return switch (scalar) {
      case Scalar.Apply(ScalarOperator operator, List<Scalar> operands) ->
          new Scalar.Apply(operator, Lists.map(operands, it -> restated(it, entry, state, key)));
      case Scalar.OfState it ->
          new Scalar.OfState(replace.apply(it.state()), it.attribute(), it.variable());
      case Scalar.OfEntry it
          when it.key() instanceof Scalar.OfKey && !it.key().equals(entry.key()) ->
          it;
      case Scalar.OfEntry it ->
          new Scalar.OfEntry(
              replace.apply(it.state()),
              it.map(),
              it.key().equals(entry.key()) && it.keyIsText() == entry.keyIsText()
                  ? key
                  : restated(it.key(), entry, state, key),
              it.keyIsText(),
              it.presence());
      default -> scalar;
    };
  }

  /** The map entries without whose key the scalar is 0. */
  public static List<Scalar.OfEntry> requiredEntries(Scalar scalar) {
    List<Scalar.OfEntry> required = new ArrayList<>();
    for (Scalar.OfEntry entry : entries(scalar)) {
      if (Lists.none(required, entry::isSameEntry)
          && withoutEntry(scalar, entry).equals(Scalar.Literal.FALSE)) {
        required.add(entry);
      }
    }
    return required;
  }

  /** What the scalar comes to if the map lacks the key. */
  public static Scalar withoutEntry(Scalar scalar, Scalar.OfEntry absent) {
    return switch (scalar) {
      case Scalar.OfEntry entry when entry.isSameEntry(absent) -> Scalar.Literal.FALSE;
      case Scalar.Apply(ScalarOperator operator, List<Scalar> operands) ->
          apply(operator, Lists.map(operands, it -> withoutEntry(it, absent)));
      default -> scalar;
    };
  }

  private static Scalar connect(ScalarOperator connective, List<Scalar> operands) {
    Scalar decisive = connective == ScalarOperator.AND ? Scalar.Literal.FALSE : Scalar.Literal.TRUE;
    List<Scalar> flat = Lists.flatMap(operands, operand -> operandsOf(connective, operand));
    if (flat.contains(decisive)) {
      return decisive;
    }
    return switch (flat.size()) {
      case 0 -> not(decisive);
      case 1 -> flat.getFirst();
      default ->
          connective == ScalarOperator.OR ? factored(flat) : new Scalar.Apply(connective, flat);
    };
  }

  /** Takes what all the options require out of an {@code or}, where an index can use it. */
  private static Scalar factored(List<Scalar> options) {
    List<Scalar> common = new ArrayList<>(operandsOf(ScalarOperator.AND, options.getFirst()));
    options.forEach(option -> common.retainAll(operandsOf(ScalarOperator.AND, option)));
    if (common.isEmpty()) {
      return new Scalar.Apply(ScalarOperator.OR, options);
    }
    List<Scalar> rests =
        Lists.map(
            options,
            option ->
                and(
                    Lists.filter(
                        operandsOf(ScalarOperator.AND, option), it -> !common.contains(it))));
    common.add(connect(ScalarOperator.OR, rests));
    return and(common);
  }
}
