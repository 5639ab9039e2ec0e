package io.cutcheck.importer;

import java.math.BigDecimal;
import java.util.Locale;

/** The unit of an imported {@code ts}. None loses a nanosecond. */
public enum TimestampUnit {
  MS(6, "milliseconds"),
  US(3, "microseconds"),
  NS(0, "nanoseconds");

  private final int places;
  private final String plural;

  TimestampUnit(int places, String plural) {
    this.places = places;
    this.plural = plural;
  }

  BigDecimal ofNanos(long nanos) {
    BigDecimal shortest = BigDecimal.valueOf(nanos, places).stripTrailingZeros();
    return shortest.setScale(Math.max(0, shortest.scale()));
  }

  String plural() {
    return plural;
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
