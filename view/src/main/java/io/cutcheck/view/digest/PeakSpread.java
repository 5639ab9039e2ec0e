package io.cutcheck.view.digest;

import io.cutcheck.query.Modality;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;

/**
 * How one peak varies over the runs in which it was measured. Each figure is some run's value.
 *
 * @param of "highest", "lowest" or "finally", of which the highest counts as the worst
 * @param worst the runs that went furthest, the worst first
 */
public record PeakSpread(
    String of,
    int runs,
    long min,
    long p10,
    long median,
    long p90,
    long max,
    List<RunValue> worst) {
  private static final int MOST_WORST = 20;

  /** One run's peak. */
  public record RunValue(String run, long value) {}

  /** Null if there are no values. It names at most {@code mostNames} runs. */
  public static PeakSpread of(Modality modality, List<RunValue> values, int mostNames) {
    if (values.isEmpty()) {
      return null;
    }
    Comparator<RunValue> ascending = Comparator.comparingLong(RunValue::value);
    long[] sorted = values.stream().mapToLong(RunValue::value).sorted().toArray();
    return new PeakSpread(
        modality.word(),
        sorted.length,
        sorted[0],
        percentile(sorted, 10),
        percentile(sorted, 50),
        percentile(sorted, 90),
        sorted[sorted.length - 1],
        values.stream()
            .sorted(modality == Modality.LOWEST ? ascending : ascending.reversed())
            .limit(Math.min(mostNames, MOST_WORST))
            .toList());
  }

  PeakSpread naming(int most) {
    return new PeakSpread(
        of, runs, min, p10, median, p90, max, worst.stream().limit(most).toList());
  }

  /** By nearest rank. */
  private static long percentile(long[] sorted, int percent) {
    return sorted[(int) Math.ceilDiv((long) percent * sorted.length, 100) - 1];
  }

  String worstInWords() {
    return (Modality.LOWEST.word().equals(of) ? Modality.LOWEST : Modality.HIGHEST).word();
  }

  String inWords() {
    return String.format(Locale.ROOT, "from %,d to %,d, median %,d", min, max, median);
  }
}
