package io.cutcheck.importer.jepsen;

import io.cutcheck.importer.ImportException;
import io.cutcheck.importer.jepsen.HistoryEntry.Type;
import java.util.Set;

/**
 * An invocation with its completion. Times are places in the history.
 *
 * @param key null unless the history has several
 * @param argument the invocation's value
 * @param result the completion's value. Once the values are settled, only if it is ok
 * @param ended for one that was never completed, when it began
 */
record ClientCall(
    long process,
    String function,
    Type outcome,
    Object key,
    Object argument,
    Object result,
    Object error,
    int began,
    int ended) {
  private static final Set<String> WITHOUT_ARGUMENT =
      Set.of("read", "get", "dequeue", "drain", "acquire", "release", "generate");

  ClientCall with(Object itsKey, Object itsArgument, Object itsResult) {
    return new ClientCall(
        process, function, outcome, itsKey, itsArgument, itsResult, error, began, ended);
  }

  boolean takesNoArgument() {
    return WITHOUT_ARGUMENT.contains(function);
  }

  boolean isOk() {
    return outcome == Type.OK;
  }

  boolean is(String name) {
    return function.equals(name);
  }

  /** As in "ok write". */
  String label() {
    return outcome.word + " " + function;
  }

  String keyText() {
    return key == null ? "" : EdnValues.text(key);
  }

  ImportException fault(String what) {
    return new ImportException(
        "entry %d, a %s of process %d: %s".formatted(ended, function, process, what));
  }
}
