package io.cutcheck.cli.output;

import io.cutcheck.cli.TextFormat;
import java.math.BigDecimal;
import java.math.MathContext;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** The rate of work over the last minute, and the time left at it, in the words of the page. */
final class RecentRate {
  private static final Duration WINDOW = Duration.ofMinutes(1);
  private static final Duration SAMPLE_EVERY = Duration.ofSeconds(1);
  private static final MathContext TWO_DIGITS = new MathContext(2);

  private record Sample(Duration elapsed, int done) {}

  private final List<Sample> samples = new ArrayList<>(List.of(new Sample(Duration.ZERO, 0)));
  private final int total;

  RecentRate(int total) {
    this.total = total;
  }

  /**
   * Notes that {@code done} has risen, so long after the start. Returns text such as "28 a minute,
   * about 4 minutes left", which is empty in the first second and at the end.
   */
  String update(Duration elapsed, int done) {
    while (samples.size() > 1 && elapsed.minus(samples.get(1).elapsed).compareTo(WINDOW) >= 0) {
      samples.removeFirst();
    }
    if (elapsed.minus(samples.getLast().elapsed).compareTo(SAMPLE_EVERY) >= 0) {
      samples.add(new Sample(elapsed, done));
    }
    if (samples.size() == 1 || done >= total) {
      return "";
    }
    Sample first = samples.getFirst();
    double perSecond = 1000.0 * (done - first.done) / elapsed.minus(first.elapsed).toMillis();
    return rate(perSecond) + ", about " + time((total - done) / perSecond) + " left";
  }

  private static String rate(double perSecond) {
    if (perSecond >= 1) {
      return rounded(perSecond) + " a second";
    }
    double perMinute = 60 * perSecond;
    return perMinute >= 1 ? rounded(perMinute) + " a minute" : rounded(60 * perMinute) + " an hour";
  }

  private static String rounded(double value) {
    return BigDecimal.valueOf(value).round(TWO_DIGITS).stripTrailingZeros().toPlainString();
  }

  private static String time(double seconds) {
    if (seconds >= 2 * 3600) {
      return TextFormat.count((long) Math.ceil(seconds / 3600), "hour");
    }
    return seconds >= 2 * 60
        ? TextFormat.count((long) Math.ceil(seconds / 60), "minute")
        : TextFormat.count((long) Math.ceil(seconds), "second");
  }
}
