package io.cutcheck.detect.sum;

/** A range of weights for each of a few sums, both ends included. The arrays are never changed. */
record SumBox(long[] least, long[] greatest) {
  static SumBox at(long[] point) {
    return new SumBox(point, point);
  }

  int sums() {
    return least.length;
  }

  SumBox from(int sum, long weight) {
    long[] raised = least.clone();
    raised[sum] = weight;
    return new SumBox(raised, greatest);
  }

  SumBox upTo(int sum, long weight) {
    long[] lowered = greatest.clone();
    lowered[sum] = weight;
    return new SumBox(least, lowered);
  }

  /** The least value of a mix of the sums. */
  long leastOf(long[] factors) {
    long total = 0;
    for (int sum = 0; sum < factors.length; sum++) {
      total += factors[sum] * (factors[sum] > 0 ? least[sum] : greatest[sum]);
    }
    return total;
  }
}
