package io.cutcheck.log.columns;

/** Finds the numbers in ids, keys and timestamps. Text that has none is written as it is. */
final class Abbreviations {
  /** So many digits always fit a long. */
  static final int DIGITS = 18;

  private static final int SHORTEST_RANDOM_ID = 16;

  private Abbreviations() {}

  /** Where an id's counter begins, or -1 if the id is to be written whole. */
  static int counterStart(byte[] id, int from, int to) {
    int start = to;
    while (start > from && isDigit(id[start - 1])) {
      start--;
    }
    return isPlainNumber(id, start, to) && !looksRandom(id, from, to) ? start : -1;
  }

  /** A UUID or a hash would give a prefix that is used once. */
  private static boolean looksRandom(byte[] id, int from, int to) {
    if (to - from < SHORTEST_RANDOM_ID) {
      return false;
    }
    for (int i = from; i < to; i++) {
      if (id[i] != '-' && Character.digit(id[i], 16) < 0) {
        return false;
      }
    }
    return true;
  }

  /** Whether it has from 1 to 18 digits and nothing else, and no leading zero. */
  static boolean isPlainNumber(byte[] text, int from, int to) {
    return areDigits(text, from, to) && (text[from] != '0' || to - from == 1);
  }

  /** Whether it has from 1 to 18 digits and nothing else. */
  static boolean areDigits(byte[] text, int from, int to) {
    boolean digits = to > from && to - from <= DIGITS;
    for (int i = from; digits && i < to; i++) {
      digits = isDigit(text[i]);
    }
    return digits;
  }

  static long number(byte[] digits, int from, int to) {
    long value = 0;
    for (int i = from; i < to; i++) {
      value = 10 * value + digits[i] - '0';
    }
    return value;
  }

  private static boolean isDigit(byte b) {
    return b >= '0' && b <= '9';
  }
}
