package io.cutcheck.importer.jepsen;

import io.cutcheck.importer.ImportException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** All that the transactions do to one key. Each value is written once, and so names its writer. */
final class KeyVersions {
  /** A read or a write of this key, with the transaction's one before it, or null. */
  static final class Touch {
    final Transaction by;
    final boolean isRead;
    final Object value;
    final Touch previous;

    /** For a write, whether the transaction writes the key again. */
    boolean isIntermediate;

    private Touch(Transaction by, Transaction.MicroOp step, Touch previous) {
      this.by = by;
      this.isRead = step.isRead();
      this.value = step.value();
      this.previous = previous;
    }

    /** The transaction's last write of the key before this, or null. */
    Touch previousWrite() {
      Touch at = previous;
      while (at != null && at.isRead) {
        at = at.previous;
      }
      return at;
    }

    boolean follows(Touch other) {
      Touch at = previous;
      while (at != null && !at.equals(other)) {
        at = at.previous;
      }
      return at != null;
    }
  }

  final Object key;

  /** In the order in which their transactions began. */
  final List<Touch> touches = new ArrayList<>();

  final Map<Object, Touch> writes = new LinkedHashMap<>();

  KeyVersions(Object key) {
    this.key = key;
  }

  void add(Transaction transaction, Transaction.MicroOp step) throws ImportException {
    Touch touch =
        new Touch(
            transaction,
            step,
            !touches.isEmpty() && touches.getLast().by.equals(transaction)
                ? touches.getLast()
                : null);
    touches.add(touch);
    if (touch.isRead) {
      return;
    } else if (touch.value == null) {
      throw transaction.call.fault(
          "it writes nil to %s, which is what a key starts as".formatted(EdnValues.excerpt(key)));
    } else if (writes.putIfAbsent(touch.value, touch) instanceof Touch other) {
      throw transaction.call.fault(
          "it writes %s to %s, as %s does; versions can be inferred only if each value is written once"
              .formatted(EdnValues.excerpt(touch.value), EdnValues.excerpt(key), other.by));
    }
    if (touch.previousWrite() instanceof Touch earlier) {
      earlier.isIntermediate = true;
    }
  }

  List<Touch> reads() {
    return touches.stream().filter(it -> it.isRead).toList();
  }
}
