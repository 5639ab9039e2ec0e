package io.cutcheck.verify.run;

import io.cutcheck.trace.Field;
import java.util.Arrays;
import java.util.function.IntToLongFunction;

/**
 * One field's value in each message, or 0 where it is unset. A value's place in the plain column is
 * the number of earlier messages that carry the field.
 */
public final class FieldValues implements IntToLongFunction {
  private final Field field;
  private final boolean isOnAll;

  private final RankedBits carriers;

  FieldValues(Field field, int messages) {
    this.field = field;
    this.isOnAll = field.size() == messages;
    this.carriers = new RankedBits(Arrays.copyOf(field.carriers(), messages / Integer.SIZE + 1));
    IndexAudit.require(carriers.countUpTo(messages - 1) == field.size(), field.name());
  }

  boolean isOn(int message) {
    return carriers.mask(message) != 0;
  }

  @Override
  public long applyAsLong(int message) {
    if (isOnAll) {
      return field.value(message);
    }
    int isOn = carriers.mask(message);
    return field.value(carriers.countUpTo(message) - 1 & isOn) & isOn;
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
