package io.cutcheck.verify.run;

import io.cutcheck.trace.Field;
import java.util.function.IntToLongFunction;

/**
 * One field's value in each message, or 0 where it is unset. A value's place in the plain column is
 * the number of earlier messages that carry the field (Jacobson 1989).
 */
public final class FieldValues implements IntToLongFunction {
  private final Field field;
  private final boolean isOnAll;

  /** Each has the bits of 32 messages in its low half, and the carriers before them in the high. */
  private final long[] words;

  FieldValues(Field field, int messages) {
    this.field = field;
    this.words = new long[messages / Integer.SIZE + 1];
    int[] carriers = field.carriers();
    int count = 0;
    for (int word = 0; word < carriers.length; word++) {
      words[word] = (long) count << 32 | Integer.toUnsignedLong(carriers[word]);
      count += Integer.bitCount(carriers[word]);
    }
    this.isOnAll = count == messages;
    IndexAudit.require(count == field.size(), field.name());
  }

  boolean isOn(int message) {
    return (int) words[message >> 5] << ~message < 0;
  }

  @Override
  public long applyAsLong(int message) {
    long word = words[message >> 5];
    // The message's own bit becomes the sign, and then a mask, so that no branch is needed.
    int upTo = (int) word << ~message;
    int isOn = upTo >> 31;
    return field.value((int) (word >> 32) + Integer.bitCount(upTo) - 1 & isOn) & isOn;
  }

  /** Gives the values of the first so many of some messages. */
  public void read(int[] messages, int count, long[] values) {
    if (isOnAll) {
      for (int i = 0; i < count; i++) {
        values[i] = field.value(messages[i]);
      }
    } else {
      for (int i = 0; i < count; i++) {
        values[i] = applyAsLong(messages[i]);
      }
    }
  }
}
