package io.cutcheck.verify.term;

import io.cutcheck.query.meter.Meter;
import io.cutcheck.verify.run.Run;
import java.util.Arrays;

/**
 * Evaluates a term at one cut after another, where each cut is usually near the one before. It
 * keeps the term restricted to ever smaller boxes around the last cut, so most evaluations see only
 * the few pieces and messages nearby.
 */
public final class NearbyEvaluator {
  /** How many states each box reaches on either side of the cut that it was made for. */
  private static final int[] REACH = {16_384, 1024, 64, 8};

  private final GroundTerm term;
  private final Run run;
  private final Meter meter;
  private final int[][] centres = new int[REACH.length][];
  private final GroundTerm[] restricted = new GroundTerm[REACH.length];

  public NearbyEvaluator(GroundTerm term, Run run, Meter meter) {
    this.term = term;
    this.run = run;
    this.meter = meter;
  }

  /** The cut must have the send of each of the term's messages that it receives. It is kept. */
  public boolean isTrue(int[] cut) {
    return Restriction.of(around(cut, REACH.length - 1), run, cut, cut, meter).min() != 0;
  }

  /** A term that is right in this level's box. That lies within the next larger box. */
  private GroundTerm around(int[] cut, int level) {
    if (level < 0) {
      return term;
    }
    meter.charge(cut.length / 2);
    int[] centre = centres[level];
    int reach = REACH[level];
    int room = level + 1 < REACH.length ? REACH[level + 1] : 0;
    boolean isInside = centre != null;
    for (int process = 0; isInside && process < run.processes(); process++) {
      isInside = Math.abs(cut[process] - centre[process]) + room <= reach;
    }
    if (!isInside) {
      int[] lower = new int[run.processes()];
      int[] upper = new int[run.processes()];
      Arrays.setAll(lower, process -> Math.max(0, cut[process] - reach));
      Arrays.setAll(upper, process -> Math.min(run.length(process), cut[process] + reach));
      restricted[level] = Restriction.of(around(cut, level - 1), run, lower, upper, meter);
      centres[level] = cut;
    }
    return restricted[level];
  }
}
