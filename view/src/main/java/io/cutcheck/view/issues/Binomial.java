package io.cutcheck.view.issues;

/** What chance does in independent trials. */
public final class Binomial {
  private Binomial() {}

  /**
   * The chance of at least so many successes. Terms are kept as logarithms, lest they underflow.
   */
  public static double tail(int least, int trials, double chance) {
    double tail = 0;
    double logTerm = trials * Math.log(chance);
    for (int successes = trials; successes >= least; successes--) {
      tail += Math.exp(logTerm);
      logTerm += Math.log(successes * (1 - chance) / ((trials - successes + 1) * chance));
    }
    return tail;
  }
}
