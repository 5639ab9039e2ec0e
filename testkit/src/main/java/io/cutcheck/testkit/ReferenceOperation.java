package io.cutcheck.testkit;

import io.cutcheck.query.Model;
import io.cutcheck.query.Tabular.RowKind;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * One operation of a history, and what it does by the book.
 *
 * @param answer null if it has none
 */
record ReferenceOperation(
    RowKind kind,
    String name,
    List<Object> arguments,
    ReferenceEvaluator.State call,
    ReferenceEvaluator.State answer) {
  static boolean isZero(Object value) {
    return value.equals(0L) || value.equals("");
  }

  boolean stores() {
    return kind == RowKind.WRITE || kind == RowKind.SWAP;
  }

  /** What its key starts as. The model is null unless it is a step. */
  Object start(Model model, ReferenceEvaluator evaluator) {
    if (kind != RowKind.STEP) {
      return kind.isOfQueue()
          ? List.of()
          : arguments.getFirst() instanceof String ? "" : (Object) 0L;
    }
    Map<String, Object> variables = new HashMap<>();
    model
        .variables()
        .forEach(
            it -> variables.put(it, evaluator.value(model.initial().get(variables.size()), null)));
    return variables;
  }

  /** What the key holds afterwards, or null if it can't take effect. */
  Object effect(Object held, Model model, ReferenceEvaluator evaluator) {
    return switch (kind) {
      case WRITE -> arguments.getFirst();
      case SWAP, READ ->
          held.equals(arguments.getFirst()) || name.equals("ensure") && arguments.contains(held)
              ? arguments.getLast()
              : null;
      case DIFFERS -> held.equals(arguments.getFirst()) ? null : held;
      case APPEND -> held + (String) arguments.getFirst();
      case ENQUEUE, DEQUEUE -> onQueue(new ArrayList<>((List<?>) held));
      default -> onModel((Map<?, ?>) held, model.step(name).orElseThrow(), evaluator);
    };
  }

  private Object onQueue(List<Object> items) {
    if (kind == RowKind.ENQUEUE) {
      items.add(arguments.getFirst());
      return items;
    } else if (items.isEmpty()) {
      return arguments.isEmpty() || isZero(arguments.getFirst()) ? items : null;
    }
    Object front = items.removeFirst();
    return arguments.isEmpty() || front.equals(arguments.getFirst()) ? items : null;
  }

  private Object onModel(Map<?, ?> variables, Model.Step step, ReferenceEvaluator evaluator) {
    ReferenceEvaluator.Scope scope = null;
    for (Map.Entry<?, ?> variable : variables.entrySet()) {
      scope = new ReferenceEvaluator.Scope((String) variable.getKey(), variable.getValue(), scope);
    }
    for (int at = 0; at < arguments.size(); at++) {
      scope = new ReferenceEvaluator.Scope(step.arguments().get(at), arguments.get(at), scope);
    }
    if (!evaluator.truth(step.condition(), scope)) {
      return null;
    }
    ReferenceEvaluator.Scope names = scope;
    Map<Object, Object> after = new HashMap<>(variables);
    step.changes().forEach((variable, value) -> after.put(variable, evaluator.value(value, names)));
    return after;
  }
}
