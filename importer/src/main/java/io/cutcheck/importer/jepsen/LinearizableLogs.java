package io.cutcheck.importer.jepsen;

import io.cutcheck.importer.ImportException;
import io.cutcheck.importer.jepsen.HistoryEntry.Type;
import java.util.List;
import java.util.Objects;
import java.util.Set;

/** Logs the workloads that are judged by linearizability. A completion has all of its operation. */
record LinearizableLogs(JepsenHistory history, RunFolder run) {
  /** The errors by which a failed compare-and-set says that it found another value. */
  private static final Set<String> MISMATCHES = Set.of("precondition-failed", "mismatch");

  void register(Object initial) throws ImportException {
    for (ClientCall call : history.calls()) {
      if (call.is("cas") && !EdnValues.isPair(call.argument())) {
        throw call.fault(
            "its value must be [old new], but is " + EdnValues.excerpt(call.argument()));
      }
    }
    boolean integers =
        EdnValues.isNonZeroInteger(initial)
            && history.calls().stream()
                .allMatch(
                    it ->
                        EdnValues.isNonZeroInteger(valueOf(it))
                            && EdnValues.isNonZeroInteger(oldOf(it)));
    Object zero = EdnValues.logged(null, integers);
    run.declare("key", "", "value", zero, "old", zero);
    start(EdnValues.logged(initial, integers), initial != null, "ok write", "write", "cas");
    run.logCalls(
        (call, log) -> {
          Object value = EdnValues.logged(valueOf(call), integers);
          Object old = EdnValues.logged(oldOf(call), integers);
          if (call.is("read") && !call.isOk()) {
            log.add(call.ended(), call.label(), null);
          } else if (!call.is("cas")) {
            RunFolder.complete(call, log, "key", call.keyText(), "value", value);
          } else if (call.outcome() == Type.FAIL && isMismatch(call.error())) {
            log.add(call.ended(), "mismatch cas", null, "key", call.keyText(), "old", old);
          } else {
            RunFolder.complete(call, log, "key", call.keyText(), "old", old, "value", value);
          }
        });
  }

  /** An error is a word, or a list that starts with one. */
  private static boolean isMismatch(Object error) {
    return MISMATCHES.contains(
        EdnValues.word(
            error instanceof List<?> parts && !parts.isEmpty() ? parts.getFirst() : error));
  }

  /** What it finds or stores; for a compare-and-set, the latter. */
  private static Object valueOf(ClientCall call) {
    return call.is("cas")
        ? ((List<?>) call.argument()).getLast()
        : call.is("read") ? call.result() : call.argument();
  }

  private static Object oldOf(ClientCall call) {
    return call.is("cas") ? ((List<?>) call.argument()).getFirst() : null;
  }

  /**
   * Stores each key's first value before the history begins. Even the zero is stored if nothing
   * else surely is, since values may repeat only where some write has an answer.
   */
  private void start(Object value, boolean isNeeded, String label, String... storing) {
    if (isNeeded
        || history.calls().stream()
            .noneMatch(it -> it.isOk() && List.of(storing).contains(it.function()))) {
      history.calls().stream()
          .map(ClientCall::keyText)
          .distinct()
          .forEach(
              key -> {
                run.log("start").add(-2, "invoke", null);
                run.log("start").add(-2, label, null, "key", key, "value", value);
              });
    }
  }

  /** Its values are strings, and nil is the empty one. */
  void keyValue(Object initial) throws ImportException {
    if (initial != null && !(initial instanceof String)) {
      throw new ImportException("the values of kv are strings; write --initial '\"a\"'");
    }
    run.declare("key", "", "value", "");
    start(Objects.requireNonNullElse(initial, ""), initial != null, "ok put", "put", "delete");
    run.logCalls(
        (call, log) -> {
          Object value =
              call.is("get") ? call.result() : call.is("delete") ? null : call.argument();
          if (value != null && !(value instanceof String)) {
            throw call.fault("its value must be a string, but is " + EdnValues.excerpt(value));
          }
          RunFolder.complete(
              call, log, "key", call.keyText(), "value", Objects.requireNonNullElse(value, ""));
        });
  }

  void mutex(Object initial) throws ImportException {
    if (initial != null && !EdnValues.word(initial).equals("free")) {
      throw new ImportException("a mutex starts free, and takes no other --initial");
    }
    run.declare("key", "");
    run.logCalls((call, log) -> RunFolder.complete(call, log, "key", call.keyText()));
  }

  void queue() throws ImportException {
    run.declare("key", "", "value", "");
    long found =
        history.calls().stream()
            .filter(it -> it.isOk() && !it.is("enqueue"))
            .mapToLong(
                it ->
                    it.is("drain") && it.result() instanceof List<?> items
                        ? items.size()
                        : it.result() == null ? 0 : 1)
            .sum();
    long left =
        history.calls().stream().filter(it -> it.is("enqueue") && it.outcome() != Type.FAIL).count()
            - found;
    run.logCalls(
        (call, log) -> {
          if (call.is("enqueue") && call.argument() == null) {
            throw call.fault("it enqueues nil, which is what a dequeue finds in an empty queue");
          } else if (call.is("drain") && call.outcome() != Type.FAIL) {
            drain(call, log, left);
          } else {
            Object value = call.is("enqueue") ? call.argument() : call.result();
            RunFolder.complete(
                call, log, "key", call.keyText(), "value", EdnValues.logged(value, false));
          }
        });
  }

  /**
   * Its dequeues have no times of their own. One without an answer may have taken all that nobody
   * found.
   */
  private static void drain(ClientCall call, EventLog log, long left) throws ImportException {
    if (call.isOk() && !(call.result() instanceof List<?>)) {
      throw call.fault(
          "its value must list the items in order, but is " + EdnValues.excerpt(call.result()));
    }
    for (long taken = 0; !call.isOk() && taken < left; taken++) {
      log.add(EventLog.UNTIMED, "info dequeue", null, "key", call.keyText());
    }
    for (Object item : call.isOk() ? (List<?>) call.result() : List.of()) {
      log.add(
          EventLog.UNTIMED,
          "ok dequeue",
          null,
          "key",
          call.keyText(),
          "value",
          EdnValues.logged(item, false));
    }
    log.add(
        call.ended(),
        call.isOk() ? "ok dequeue" : call.label(),
        null,
        "key",
        call.keyText(),
        "value",
        "");
  }
}
