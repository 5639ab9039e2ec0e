package io.cutcheck.cluster.catalog.gate;

import java.util.Collection;
import java.util.Comparator;

/** So many runs failed, of so many that decided the question. */
public record Rate(int failed, int runs) {
  public static final Rate NONE = new Rate(0, 0);

  /** Of two equal ones, that of more runs counts as the lower, since it excuses less. */
  public static final Comparator<Rate> LOWEST_FIRST =
      Comparator.comparingDouble(Rate::share).thenComparingInt(it -> -it.runs);

  /** Of several failures that exclude each other. It is as sure as the least sure of them. */
  public static Rate ofAny(Collection<Rate> rates) {
    int runs = rates.stream().mapToInt(Rate::runs).min().orElse(0);
    double failed = rates.stream().mapToDouble(it -> it.share() * runs).sum();
    return new Rate((int) Math.min(runs, Math.round(failed)), runs);
  }

  public double share() {
    return failed == 0 ? 0 : (double) failed / runs;
  }

  public Rate plus(Rate other) {
    return new Rate(failed + other.failed, runs + other.runs);
  }

  public Rate minus(Rate part) {
    return new Rate(failed - part.failed, runs - part.runs);
  }

  /** Whether it fails over twice as often, or passes under half as often. */
  public boolean isFarAbove(Rate other) {
    return (long) failed * other.runs > 2L * other.failed * runs
        || 2L * (runs - failed) * other.runs < (long) (other.runs - other.failed) * runs;
  }

  /** A rate of no runs is unknown, and gives way to the other. */
  public Rate lower(Rate other) {
    return other.runs == 0 || runs > 0 && LOWEST_FIRST.compare(this, other) <= 0 ? this : other;
  }
}
