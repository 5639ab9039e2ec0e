package io.cutcheck.trace;

import io.cutcheck.trace.primitives.PackedLongs;
import io.cutcheck.trace.primitives.RankedSet;

/** The messages that carry one field, in ascending order, each with its value. */
public final class Field {
  private final String name;
  private final ValueType type;
  private final RankedSet messages;
  private final PackedLongs values;

  public Field(String name, ValueType type, RankedSet messages, PackedLongs values) {
    this.name = name;
    this.type = type;
    this.messages = messages;
    this.values = values;
  }

  public String name() {
    return name;
  }

  public ValueType type() {
    return type;
  }

  /** How many messages carry the field. */
  public int size() {
    return messages.size();
  }

  public int message(int entry) {
    return messages.memberAt(entry);
  }

  /** A bit for each message that carries the field, 32 to a word, as a new array. */
  public int[] carriers() {
    return messages.bits();
  }

  public long value(int entry) {
    return values.get(entry);
  }

  /**
   * The field's value in the message, or 0 where it is unset. Constant time, unless few carry it.
   */
  public long valueOf(int message) {
    int entry = messages.rankOf(message);
    return entry < 0 ? 0 : values.get(entry);
  }

  /** {@link #valueOf} each of the first so many messages. */
  public void valuesOf(int[] wanted, int count, long[] found) {
    for (int i = 0; i < count; i++) {
      found[i] = messages.rankOf(wanted[i]);
    }
    for (int i = 0; i < count; i++) {
      found[i] = values.get(Math.max(0, (int) found[i])) & ~found[i] >> 63;
    }
  }

  /** No {@link #value} lies outside these two. */
  public long least() {
    return values.least;
  }

  public long greatest() {
    return values.greatest;
  }

  /** Whether the message carries the field. */
  public boolean isOn(int message) {
    return messages.rankOf(message) >= 0;
  }

  long memoryBytes() {
    return messages.memoryBytes() + values.memoryBytes();
  }

  PackedLongs values() {
    return values;
  }
}
