package io.cutcheck.importer.jepsen;

import io.cutcheck.importer.ImportException;
import io.cutcheck.importer.jepsen.HistoryEntry.Type;

/**
 * An invocation with its completion. Times are places in the history.
 *
 * @param key null unless the history has several
 * @param argument the invocation's value
 * @param result the completion's value, if it is ok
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
