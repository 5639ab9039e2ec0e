package io.cutcheck.query;

import java.util.Locale;

/**
 * What a query asks of its expression: whether it is true at some consistent cut, whether in every
 * schedule, or how far it goes. {@code highest} and {@code lowest} are <i>peaks</i>. Neither the
 * engine nor the checker sees one: it reaches them as questions that start with {@code possibly}.
 */
public enum Modality {
  POSSIBLY,
  DEFINITELY,
  HIGHEST,
  LOWEST,

  /** The value at the full cut. */
  FINALLY;

  /** Whether the answer is a number. */
  public boolean isMeasured() {
    return isPeak() || this == FINALLY;
  }

  public boolean isPeak() {
    return this == HIGHEST || this == LOWEST;
  }

  /** The first word of a query. */
  public String word() {
    return name().toLowerCase(Locale.ROOT);
  }
}
