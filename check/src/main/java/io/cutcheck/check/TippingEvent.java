package io.cutcheck.check;

import io.cutcheck.check.DecidingFacts.ProcessState;
import io.cutcheck.query.Expr;
import io.cutcheck.query.Lists;
import io.cutcheck.trace.MapVariable;
import io.cutcheck.trace.Messages;
import io.cutcheck.trace.Trace;
import io.cutcheck.trace.ValueType;
import io.cutcheck.trace.Variable;
import io.cutcheck.verify.witness.CutEvaluator;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The last event of a witness without which the predicate is false.
 *
 * @param before evaluates at the witness without it
 */
record TippingEvent(Trace trace, int event, CutEvaluator before) {
  /** A crash may empty a map of any size, and a reason shows only a few values. */
  private static final int MOST_CHANGED_KEYS = 256;

  /** Of a witness's tipping events, takes a duplicate delivery if there is one, else the latest. */
  static Optional<TippingEvent> of(
      Trace trace, WitnessMinimizer.Witness witness, CutEvaluator evaluator) {
    return Stream.concat(
            witness.tipping().stream().filter(it -> trace.messages().redeliveredBy(it).length > 0),
            witness.tipping().stream())
        .findFirst()
        .map(
            event -> {
              int[] without = witness.cut().clone();
              without[trace.events().processOf(event)]--;
              return new TippingEvent(trace, event, evaluator.at(without));
            });
  }

  /** The messages that it sends, receives, or receives again. */
  IntStream messages() {
    Messages all = trace.messages();
    return Stream.of(
            Arrays.stream(all.redeliveredBy(event)), all.receivedBy(event), all.sentBy(event))
        .flatMapToInt(some -> some);
  }

  /** Adds what it changes of the variables and maps that the expression reads, at any key. */
  void addChanges(Expr expr, DecidingFacts facts) {
    int process = trace.events().processOf(event);
    ProcessState after = facts.after(event);
    ProcessState state =
        after.number() == facts.current(process).number() ? facts.current(process) : after;
    for (String name : namesRead(expr)) {
      Stream<ValueHistory> values =
          trace.maps().get(name) instanceof MapVariable map
              ? IntStream.range(map.first(process), map.first(process + 1))
                  .filter(change -> map.state(change) == state.number())
                  .limit(MOST_CHANGED_KEYS)
                  .mapToObj(change -> map.keyText(map.key(change)))
                  .map(key -> ValueHistory.ofEntry(trace, process, name, key))
              : Stream.of(ValueHistory.ofVariable(trace, process, name));
      values
          .filter(value -> value.since(state.number()) == state.number())
          .forEach(value -> facts.add(state, value));
    }
  }

  private static List<String> namesRead(Expr expr) {
    return expr.descendants()
        .filter(it -> !(it instanceof Expr.FieldOf))
        .flatMap(it -> it.column().stream())
        .distinct()
        .toList();
  }

  /**
   * The variables that it sets and that only mark the end of a log, as {@code stopped} does:
   * several processes change them, each with its very last event.
   */
  List<String> endMarkers(Expr predicate) {
    int process = trace.events().processOf(event);
    int number = trace.events().numberOf(event);
    return Lists.filter(
        Lists.filter(
            namesRead(predicate),
            name -> ValueHistory.ofVariable(trace, process, name).since(number) == number),
        name -> marksTheEnd(trace.variables().get(name)));
  }

  private boolean marksTheEnd(Variable variable) {
    int marked = 0;
    for (int process = 0; process < trace.processNames().size(); process++) {
      for (int at = variable.first(process); at < variable.first(process + 1); at++) {
        if (variable.state(at) > 0 && variable.state(at) < trace.events().countOf(process)) {
          return false;
        }
        marked += variable.state(at) > 0 ? 1 : 0;
      }
    }
    return marked > 1 && variable.type() == ValueType.BOOLEAN;
  }
}
