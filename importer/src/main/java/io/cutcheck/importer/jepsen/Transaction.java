package io.cutcheck.importer.jepsen;

import io.cutcheck.importer.ImportException;
import io.cutcheck.importer.jepsen.HistoryEntry.Type;
import java.util.ArrayList;
import java.util.List;

/** A call whose value is a list of reads and writes. It is known by the place of its completion. */
final class Transaction {
  /**
   * A read or a write.
   *
   * @param value for a read, what it found
   */
  record MicroOp(boolean isRead, Object key, Object value) {}

  final ClientCall call;

  /** One that is not ok has only its writes. */
  final List<MicroOp> steps = new ArrayList<>(4);

  /** Whether it is ok, or its outcome is unknown and one that is ok has read what it wrote. */
  boolean tookEffect;

  /**
   * @param writing the workload's word for a write
   */
  Transaction(ClientCall call, String writing) throws ImportException {
    this.call = call;
    this.tookEffect = call.isOk();
    Object value = call.isOk() ? call.result() : call.argument();
    if (!(value instanceof List<?> all)) {
      throw call.fault("its value must list reads and writes, but is " + EdnValues.excerpt(value));
    }
    for (Object item : all) {
      String word = wordOf(item);
      if (!word.equals("r") && !word.equals(writing)) {
        throw call.fault(
            "%s is neither [:r key value] nor [:%s key value]"
                .formatted(EdnValues.excerpt(item), writing));
      } else if (call.isOk() || word.equals(writing)) {
        steps.add(
            new MicroOp(word.equals("r"), ((List<?>) item).get(1), ((List<?>) item).getLast()));
      }
    }
  }

  /** The first word of a step, or "" for anything else. */
  static String wordOf(Object item) {
    return item instanceof List<?> step && step.size() == 3 ? EdnValues.word(step.getFirst()) : "";
  }

  boolean hasFailed() {
    return call.outcome() == Type.FAIL;
  }

  @Override
  public String toString() {
    return "entry " + call.ended();
  }
}
