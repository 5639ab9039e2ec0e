package io.cutcheck.testkit;

import io.cutcheck.query.DerivedVariable;
import io.cutcheck.query.Expr;
import io.cutcheck.query.Lists;
import io.cutcheck.query.Question;
import io.cutcheck.trace.AddedColumn;
import io.cutcheck.trace.AddedColumns;
import io.cutcheck.trace.Trace;
import io.cutcheck.trace.ValueType;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Derived variables by their definition: each value is evaluated on a run that has all the earlier
 * ones. For tiny runs only.
 */
final class ReferenceDerivation {
  /**
   * @param value null for a removal
   */
  private record Change(String variable, int process, int state, String key, Object value) {}

  private final Trace logged;
  private final Question question;
  private final List<Change> changes = new ArrayList<>();

  private ReferenceDerivation(Trace logged, Question question) {
    this.logged = logged;
    this.question = question;
  }

  /** The run with the question's derived variables, which must fit it. */
  static Trace of(Trace logged, Question question) {
    List<DerivedVariable> variables = question.query().additions().derived();
    var derivation = new ReferenceDerivation(logged, question);
    for (int process = 0;
        process < logged.processNames().size() && !variables.isEmpty();
        process++) {
      Map<String, Map<String, Object>> values = new HashMap<>();
      for (int state = 0; state <= logged.events().countOf(process); state++) {
        for (DerivedVariable variable : variables) {
          derivation.step(
              variable,
              new ReferenceEvaluator.State(process, state),
              values.computeIfAbsent(variable.name(), _ -> new TreeMap<>()));
        }
      }
    }
    return variables.isEmpty() ? logged : derivation.soFar();
  }

  /** A plain variable is a map with the one key "". */
  private void step(
      DerivedVariable variable, ReferenceEvaluator.State state, Map<String, Object> entries) {
    var evaluator =
        new ReferenceEvaluator(soFar(), question.unset(), logged.events().fullCut(), null);
    var scope = new ReferenceEvaluator.Scope(DerivedVariable.EVENT, state, null);
    Map<String, Object> before = Map.copyOf(entries);
    variable
        .step()
        .ifPresent(
            step ->
                entries.put(
                    "", evaluator.value(state.number() == 0 ? variable.initial() : step, scope)));
    Function<Optional<Expr.Aggregate>, List<List<Object>>> rows =
        generator ->
            generator.stream()
                .flatMap(
                    it ->
                        evaluator.bindings(it.clauses(), scope).stream()
                            .map(
                                inner ->
                                    Lists.map(
                                        it.body().children(),
                                        column -> evaluator.value(column, inner))))
                .filter(_ -> state.number() > 0)
                .toList();
    rows.apply(variable.remove()).forEach(row -> entries.remove(row.getFirst().toString()));
    rows.apply(variable.put()).stream()
        .sorted(Comparator.comparing(List::getLast, ReferenceDerivation::compare))
        .forEach(row -> entries.put(row.getFirst().toString(), row.getLast()));
    Stream.concat(before.keySet().stream(), entries.keySet().stream())
        .distinct()
        .filter(key -> !Objects.equals(before.get(key), entries.get(key)))
        .forEach(
            key ->
                changes.add(
                    new Change(
                        variable.name(), state.process(), state.number(), key, entries.get(key))));
  }

  private static int compare(Object one, Object other) {
    return one instanceof Long number
        ? number.compareTo((Long) other)
        : Arrays.compareUnsigned(
            ((String) one).getBytes(StandardCharsets.UTF_8),
            ((String) other).getBytes(StandardCharsets.UTF_8));
  }

  private Trace soFar() {
    var added = new AddedColumns(logged);
    for (DerivedVariable variable : question.query().additions().derived()) {
      ValueType keyType = variable.type().key();
      AddedColumn column = added.add(variable.name(), variable.type().value(), keyType);
      for (Change it : Lists.filter(changes, change -> change.variable.equals(variable.name()))) {
        long key =
            keyType == ValueType.INTEGER ? Long.parseLong(it.key) : added.strings().add(it.key);
        long value =
            it.value instanceof String text
                ? added.strings().add(text)
                : it.value instanceof Long number ? number : 0;
        if (keyType == null) {
          column.assign(it.process, it.state, value);
        } else if (it.value == null) {
          column.remove(it.process, it.state, key);
        } else {
          column.put(it.process, it.state, key, value);
        }
      }
    }
    return added.build();
  }
}
