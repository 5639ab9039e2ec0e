package io.cutcheck.generate.log;

import java.util.Arrays;

/** A growing buffer of ASCII. */
final class AsciiBuffer {
  private static final int MOST_DIGITS = 19;

  private byte[] bytes = new byte[256];
  private int length;

  AsciiBuffer add(String ascii) {
    int count = ascii.length();
    reserve(count);
    for (int index = 0; index < count; index++) {
      bytes[length + index] = (byte) ascii.charAt(index);
    }
    length += count;
    return this;
  }

  AsciiBuffer add(long number) {
    if (number < 0) {
      return add("-").add(Math.negateExact(number));
    }
    reserve(MOST_DIGITS);
    int digits = 1;
    for (long power = 10; digits < MOST_DIGITS && power <= number; power *= 10) {
      digits++;
    }
    long rest = number;
    for (int at = length + digits - 1; at >= length; at--) {
      bytes[at] = (byte) ('0' + rest % 10);
      rest /= 10;
    }
    length += digits;
    return this;
  }

  /** Starts another member of a JSON array or object. */
  AsciiBuffer next() {
    return length == 0 ? this : add(",");
  }

  /** Moves the members, if there are any, to the end of this text. */
  void take(String opening, AsciiBuffer members, String closing) {
    if (members.length > 0) {
      add(opening).reserve(members.length);
      System.arraycopy(members.bytes, 0, bytes, length, members.length);
      length += members.length;
      members.clear();
      add(closing);
    }
  }

  byte[] bytes() {
    return bytes;
  }

  int length() {
    return length;
  }

  void clear() {
    length = 0;
  }

  private void reserve(int more) {
    if (length + more > bytes.length) {
      bytes = Arrays.copyOf(bytes, Math.max(length + more, 2 * bytes.length));
    }
  }
}
