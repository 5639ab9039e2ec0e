package io.cutcheck.verify.sums;

import io.cutcheck.query.meter.Meter;
import io.cutcheck.verify.order.CausalClosure;
import io.cutcheck.verify.term.GroundTerm.Local;
import io.cutcheck.verify.term.GroundTerm.Part;
import java.util.List;

/**
 * Pushes a moving cut past the states in which a sum of locals must fall short: those where one
 * process is too low even if every other is at the best state that still lies ahead of it.
 */
final class SlackPropagator {
  private final long constant;
  private final List<Part> parts;
  private final Meter meter;

  /** For going up and for going down: by part and piece, the best value from that piece on. */
  private final long[][][] bestAhead = new long[2][][];

  /** All parts of the inequality are locals. */
  SlackPropagator(Inequality inequality, Meter meter) {
    this.constant = inequality.constant();
    this.parts = inequality.parts();
    this.meter = meter;
  }

  /** False if the sum falls short at every cut ahead. */
  boolean push(CausalClosure cut) {
    boolean up = cut.goesUp();
    long[][] best = bestAhead(up);
    meter.charge(8L * parts.size());
    int[] pieces = new int[parts.size()];
    long slack = constant;
    for (int i = 0; i < pieces.length; i++) {
      Local local = (Local) parts.get(i).term();
      pieces[i] = local.pieceAt(cut.state(local.process()));
      slack = Math.addExact(slack, best[i][pieces[i] - local.first()]);
    }
    for (int i = 0; i < pieces.length && slack >= 0; i++) {
      Local local = (Local) parts.get(i).term();
      long needed = Math.subtractExact(best[i][pieces[i] - local.first()], slack);
      int piece = pieces[i];
      while (parts.get(i).factor() * local.values()[piece] < needed) {
        piece += up ? 1 : -1;
      }
      if (piece != pieces[i]) {
        cut.moveTo(local.process(), up ? local.states()[piece] : local.end(piece) - 1);
      }
    }
    return slack >= 0;
  }

  private long[][] bestAhead(boolean up) {
    int side = up ? 0 : 1;
    if (bestAhead[side] == null) {
      bestAhead[side] = parts.stream().map(part -> bestAhead(part, up)).toArray(long[][]::new);
    }
    return bestAhead[side];
  }

  private long[] bestAhead(Part part, boolean up) {
    Local local = (Local) part.term();
    meter.charge(local.pieces());
    long[] best = new long[local.pieces()];
    long sofar = Long.MIN_VALUE;
    for (int step = 0; step < best.length; step++) {
      int i = up ? best.length - 1 - step : step;
      best[i] =
          sofar =
              Math.max(sofar, Math.multiplyExact(part.factor(), local.values()[local.first() + i]));
    }
    return best;
  }
}
