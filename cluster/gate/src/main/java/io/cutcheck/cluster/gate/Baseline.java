package io.cutcheck.cluster.gate;

import io.cutcheck.cluster.catalog.batch.BatchRow;
import io.cutcheck.cluster.catalog.lifecycle.DeclareBatch;

/** What may make a batch's failures old. Each is null if it is not given. */
public record Baseline(String line, String base, String since) {
  public static final Baseline NONE = new Baseline(null, null, null);

  public Baseline {
    if (line != null && base != null) {
      throw new GateProblem(400, "a batch has a line or a base, and not both");
    }
  }

  public static Baseline of(BatchRow batch) {
    return new Baseline(batch.declared().line(), batch.declared().base(), null);
  }

  /** With the line or base that the batch has. It can't be given another. */
  public Baseline within(BatchRow batch) {
    if (DeclareBatch.conflicts(batch.declared(), line, base)) {
      throw conflict(batch);
    }
    if (batch.name().equals(since)) {
      throw new GateProblem(
          400,
          "since names " + since + " itself, in which nothing would be new; name another batch");
    }
    Baseline own = nightsOf() == null ? of(batch) : this;
    return new Baseline(own.line, own.base, since);
  }

  static GateProblem conflict(BatchRow batch) {
    Baseline own = of(batch);
    return new GateProblem(
        409,
        "the batch %s has the %s %s, and keeps it; give that, or use another batch"
            .formatted(batch.name(), own.line == null ? "base" : "line", own.nightsOf()));
  }

  /** The line whose nights it is held against, or null. */
  public String nightsOf() {
    return line == null ? base : line;
  }

  /** Which of the three excuses, or null. */
  public String kind() {
    if (since != null) {
      return "since";
    }
    return line == null ? base == null ? null : "base" : "line";
  }
}
