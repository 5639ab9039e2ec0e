package io.cutcheck.verify.term;

import io.cutcheck.query.meter.Meter;
import io.cutcheck.verify.order.CutInterval;
import io.cutcheck.verify.run.Run;
import io.cutcheck.verify.term.GroundTerm.Local;
import io.cutcheck.verify.term.GroundTerm.Part;
import io.cutcheck.verify.term.GroundTerm.Traffic;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.List;

/**
 * Simplifies a term for the consistent cuts between two bounds, by dropping the pieces and messages
 * that they settle. Between a cut and itself the result is a constant.
 */
public final class Restriction extends TermRewriter {
  private final Run run;
  private final int[] lower;
  private final int[] upper;

  private Restriction(Run run, int[] lower, int[] upper, Meter meter) {
    super(meter);
    this.run = run;
    this.lower = lower;
    this.upper = upper;
  }

  public static GroundTerm of(GroundTerm term, Run run, int[] lower, int[] upper, Meter meter) {
    return new Restriction(run, lower, upper, meter).rewrite(term);
  }

  public static GroundTerm of(GroundTerm term, CutInterval cuts, Meter meter) {
    return cuts.isWhole() ? term : of(term, cuts.run(), cuts.lower(), cuts.upper(), meter);
  }

  @Override
  protected GroundTerm replace(GroundTerm term) {
    return switch (term) {
      case Local local -> local(local);
      case Traffic traffic -> traffic(traffic);
      default -> withRewrittenOperands(term);
    };
  }

  private GroundTerm local(Local local) {
    int first = local.pieceAt(lower[local.process()]);
    int last = local.pieceAt(upper[local.process()]);
    if (first == local.first() && last == local.last()) {
      return local;
    }
    meter.charge((last - first) / 4);
    return Local.of(local.process(), local.states(), local.values(), first, last);
  }

  private GroundTerm traffic(Traffic traffic) {
    meter.charge(2L * traffic.messages().length);
    IntArrayList messages = new IntArrayList();
    LongArrayList weights = new LongArrayList();
    long certain = 0;
    for (int i = 0; i < traffic.messages().length; i++) {
      int message = traffic.messages()[i];
      if (run.isReceived(message, lower) || !run.isIn(run.send(message), upper)) {
        continue;
      }
      if (run.isIn(run.send(message), lower) && !run.isReceived(message, upper)) {
        certain = Math.addExact(certain, traffic.weights()[i]);
      } else {
        messages.add(message);
        weights.add(traffic.weights()[i]);
      }
    }
    if (messages.size() == traffic.messages().length) {
      return traffic;
    }
    GroundTerm open = Traffic.of(messages.toIntArray(), weights.toLongArray());
    return terms.sum(certain, List.of(new Part(1, open)));
  }
}
