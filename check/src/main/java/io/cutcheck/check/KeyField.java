package io.cutcheck.check;

import io.cutcheck.trace.Field;
import io.cutcheck.trace.MapVariable;
import io.cutcheck.trace.Trace;
import io.cutcheck.trace.ValueType;
import java.util.Comparator;
import java.util.Optional;
import java.util.stream.IntStream;

/** The field in which messages carry a map's keys, such as a transaction's id. */
record KeyField(Trace trace, Field field) {
  private static final int CHANGES_SAMPLED = 32;

  /**
   * The field that most often has the changed key, in the messages of events that change the map.
   * Changes to all keys are sampled, since one key may equal an index or an amount by chance.
   */
  static Optional<KeyField> of(Trace trace, MapVariable map) {
    return trace.fields().values().stream()
        .map(field -> new KeyField(trace, field))
        .max(Comparator.comparingLong(candidate -> candidate.matches(map)))
        .filter(best -> best.matches(map) > 0);
  }

  private long matches(MapVariable map) {
    int stride = map.changeCount() / CHANGES_SAMPLED + 1;
    return IntStream.iterate(0, change -> change < map.changeCount(), change -> change + stride)
        .filter(change -> map.state(change) > 0)
        .filter(
            change ->
                messagesOf(trace.events().event(map.process(change), map.state(change)))
                    .anyMatch(message -> carries(message, map.keyText(map.key(change)))))
        .count();
  }

  private IntStream messagesOf(int event) {
    return IntStream.concat(trace.messages().sentBy(event), trace.messages().receivedBy(event));
  }

  boolean isSentBy(int event, String key) {
    return trace.messages().sentBy(event).anyMatch(message -> carries(message, key));
  }

  /** An unset field reads as zero, so zero is never taken for a key. */
  private boolean carries(int message, String key) {
    long value = field.valueOf(message);
    return value != 0
        && field.type() != ValueType.BOOLEAN
        && key.equals(
            field.type() == ValueType.STRING ? trace.strings().get(value) : Long.toString(value));
  }
}
