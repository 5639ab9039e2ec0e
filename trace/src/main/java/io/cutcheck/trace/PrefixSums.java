package io.cutcheck.trace;

/** The middle step of a counting sort. */
final class PrefixSums {
  private PrefixSums() {}

  /** Replaces each number with the sum up to and including it. */
  static int[] of(int[] numbers) {
    int sum = 0;
    for (int i = 0; i < numbers.length; i++) {
      sum += numbers[i];
      numbers[i] = sum;
    }
    return numbers;
  }
}
