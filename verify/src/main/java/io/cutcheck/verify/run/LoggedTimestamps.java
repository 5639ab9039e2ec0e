package io.cutcheck.verify.run;

import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.BitSet;

/** The {@code ts} of one log's events, exactly as written. Events are numbered from 0. */
final class LoggedTimestamps {
  /** More digits than this, written or implied by an exponent, are not worked with. */
  private static final int MOST_DIGITS = 5_000;

  private final BitSet present = new BitSet();
  private final LongArrayList integers = new LongArrayList();

  /** The text of each timestamp that is not a plain 64-bit integer. */
  private final Int2ObjectOpenHashMap<String> others = new Int2ObjectOpenHashMap<>();

  void add(int event, String text) {
    present.set(event);
    while (integers.size() <= event) {
      integers.add(0);
    }
    if (text.chars().allMatch(c -> c == '-' || Character.isDigit(c)) && text.length() < 20) {
      try {
        integers.set(event, Long.parseLong(text));
        return;
      } catch (NumberFormatException _) {
        // It is just beyond 64 bits, and is kept as text.
      }
    }
    others.put(event, text);
  }

  boolean has(int event) {
    return present.get(event);
  }

  boolean areIntegers() {
    return others.isEmpty();
  }

  long floor(int event) {
    if (others.isEmpty() || !others.containsKey(event)) {
      return integers.getLong(event);
    }
    return exact(event).setScale(0, RoundingMode.FLOOR).longValueExact();
  }

  BigDecimal exact(int event) {
    String text = others.get(event);
    if (text == null) {
      return BigDecimal.valueOf(integers.getLong(event));
    }
    try {
      BigDecimal value = new BigDecimal(text);
      if (value.signum() == 0) {
        return BigDecimal.ZERO;
      }
      if (value.precision() + Math.abs((long) value.scale()) <= MOST_DIGITS) {
        return value;
      }
    } catch (NumberFormatException _) {
      // Its exponent alone passes 32 bits.
    }
    throw new ArithmeticException("a timestamp has too many digits");
  }
}
