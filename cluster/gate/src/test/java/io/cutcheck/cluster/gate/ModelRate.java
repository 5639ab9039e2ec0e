package io.cutcheck.cluster.gate;

import java.util.List;
import java.util.stream.IntStream;

/** The statistics of the {@link GateModel}, from their definitions. */
record ModelRate(int failed, int runs) {
  static ModelRate sum(List<ModelRate> rates) {
    return new ModelRate(
        rates.stream().mapToInt(it -> it.failed).sum(),
        rates.stream().mapToInt(it -> it.runs).sum());
  }

  /** Of several ways in which the same runs may fail. */
  static ModelRate together(List<ModelRate> ways) {
    int runs = ways.stream().mapToInt(it -> it.runs).min().orElse(0);
    double failed = ways.stream().mapToDouble(it -> it.share() * runs).sum();
    return new ModelRate((int) Math.min(runs, Math.round(failed)), runs);
  }

  double share() {
    return runs == 0 ? 0 : (double) failed / runs;
  }

  boolean isFarAbove(ModelRate other) {
    return share() > 2 * other.share()
        || 2.0 * (runs - failed) / runs < (double) (other.runs - other.failed) / other.runs;
  }

  boolean exceeds(ModelRate other, double chance) {
    return other.runs > 0 && isFarAbove(other) && isUnlikelyBeside(other, chance);
  }

  boolean isLike(ModelRate other) {
    return !exceeds(other, 0.01) && !other.exceeds(this, 0.01);
  }

  /** Of the ways to spread all failures over all runs, few give these runs as many. */
  boolean isUnlikelyBeside(ModelRate other, double chance) {
    int all = failed + other.failed;
    return IntStream.rangeClosed(failed, Math.min(runs, all))
            .mapToDouble(
                here ->
                    Math.exp(
                        logWays(runs, here)
                            + logWays(other.runs, all - here)
                            - logWays(runs + other.runs, all)))
            .sum()
        < chance * (1 - 1e-9);
  }

  private static double logWays(int among, int chosen) {
    return IntStream.range(0, chosen).mapToDouble(at -> Math.log((among - at) / (at + 1.0))).sum();
  }
}
