package io.cutcheck.detect.bind;

import io.cutcheck.detect.formula.Term;
import io.cutcheck.query.Expr;
import io.cutcheck.query.Expr.StateRef;
import io.cutcheck.query.Relation;
import io.cutcheck.trace.MapVariable;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * Finds the few processes that can matter to an aggregate without trying them all: the one that
 * sends or receives a message, or those that ever have a key.
 */
final class ProcessLookup {
  private final ExpressionTranslator translator;
  private final String name;
  private final int[] processes;

  private ProcessLookup(ExpressionTranslator translator, String name, int[] processes) {
    this.translator = translator;
    this.name = name;
    this.processes = processes;
  }

  /** Those of the processes, in ascending order, that can matter as the outer names now stand. */
  static Supplier<int[]> of(
      ExpressionTranslator translator, Expr.Aggregate aggregate, int[] processes) {
    var lookup = new ProcessLookup(translator, aggregate.domain().names().getFirst(), processes);
    for (Expr conjunct : Conjuncts.requiredBy(aggregate)) {
      Supplier<int[]> found = null;
      if (conjunct instanceof Expr.HasKey has && !has.negated()) {
        found = lookup.byKey(has.map(), has.key());
      } else if (conjunct instanceof Expr.MapEntry entry) {
        found = lookup.byKey(entry.map(), entry.key());
      } else if (conjunct instanceof Expr.Comparison it && it.relation() == Relation.EQUAL) {
        found = lookup.byEquality(it.left(), it.right());
        found = found != null ? found : lookup.byEquality(it.right(), it.left());
      }
      if (found != null) {
        return found;
      }
    }
    return () -> processes;
  }

  /** Null if the equality is of no use. */
  private Supplier<int[]> byEquality(Expr side, Expr other) {
    if (side instanceof Expr.NameOf(StateRef state, _)
        && isMember(state)
        && other instanceof Expr.EnvelopeOf) {
      Supplier<Term> wanted = translator.term(other);
      return () ->
          among(
              IntStream.of(translator.values.processNamed(((Term.Constant) wanted.get()).value())));
    }
    boolean neverZero =
        switch (other) {
          case Expr.StringLiteral literal -> !literal.value().isEmpty();
          case Expr.IntegerLiteral literal -> literal.value() != 0;
          default -> false;
        };
    return neverZero && side instanceof Expr.MapEntry entry
        ? byKey(entry.map(), entry.key())
        : null;
  }

  private Supplier<int[]> byKey(Expr.MapRef read, Expr key) {
    if (!isMember(read.state()) || FreeNames.mention(key, name) || OuterReads.hasAggregate(key)) {
      return null;
    }
    MapVariable map = translator.trace.maps().get(read.map());
    Supplier<Term> value = translator.term(key);
    boolean text = translator.isText(key);
    return () -> {
      if (!(value.get() instanceof Term.Constant(long wanted))) {
        return processes;
      }
      int number = text ? map.keyOfCode(wanted) : map.keyOfInteger(wanted);
      int first = number < 0 ? 0 : map.firstOfKey(number);
      int end = number < 0 ? 0 : map.firstOfKey(number + 1);
      return end - first > 4 * processes.length
          ? processes
          : among(IntStream.range(first, end).map(slot -> map.process(map.changeAt(slot))));
    };
  }

  private boolean isMember(StateRef state) {
    return state.equals(new StateRef.Bound(name));
  }

  /** The ascending processes that belong to the domain, each once. */
  private int[] among(IntStream ascending) {
    IntArrayList found = new IntArrayList();
    ascending.forEachOrdered(
        process -> {
          if ((found.isEmpty() || found.topInt() != process)
              && Arrays.binarySearch(processes, process) >= 0) {
            found.add(process);
          }
        });
    return found.toIntArray();
  }
}
