package io.cutcheck.verify.term;

import io.cutcheck.query.meter.Meter;
import io.cutcheck.verify.order.CutInterval;
import io.cutcheck.verify.order.SettledEvents;
import io.cutcheck.verify.run.Run;
import io.cutcheck.verify.term.GroundTerm.Local;
import io.cutcheck.verify.term.GroundTerm.Part;
import io.cutcheck.verify.term.GroundTerm.Traffic;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * Simplifies a term for the consistent cuts between two bounds, by dropping the pieces and messages
 * that they settle. Between a cut and itself the result is a constant.
 */
public final class Restriction extends TermRewriter {
  private static final int MANY_PIECES = 256;

  private final Run run;
  private final SettledEvents settled;
  private final Map<long[], Boolean> ascending;

  private Restriction(Run run, SettledEvents settled, Map<long[], Boolean> ascending, Meter meter) {
    super(meter);
    this.run = run;
    this.settled = settled;
    this.ascending = ascending;
  }

  /**
   * For any set of cuts.
   *
   * @param ascending remembers by identity whether the values of a long local only rise, or only
   *     fall. Its bounds are then at its ends
   */
  public static GroundTerm of(
      GroundTerm term,
      Run run,
      SettledEvents settled,
      Map<long[], Boolean> ascending,
      Meter meter) {
    var restriction = new Restriction(run, settled, ascending, meter);
    restriction.terms.keepSumsWhole();
    return restriction.rewrite(term);
  }

  public static GroundTerm of(GroundTerm term, Run run, int[] lower, int[] upper, Meter meter) {
    return new Restriction(run, new SettledEvents.Between(run, lower, upper), null, meter)
        .rewrite(term);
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
    int first = lastPiece(local, local.first(), true);
    int last = lastPiece(local, first, false);
    if (first == local.first() && last == local.last()) {
      return local;
    }
    long[] values = local.values();
    if (last - first > MANY_PIECES
        && ascending != null
        && ascending.computeIfAbsent(values, this::isMonotone)) {
      return new Local(
          local.process(),
          local.states(),
          values,
          first,
          last,
          Math.min(values[first], values[last]),
          Math.max(values[first], values[last]));
    }

    meter.charge((last - first) / 4);
    return Local.of(local.process(), local.states(), local.values(), first, last);
  }

  private boolean isMonotone(long[] values) {
    meter.charge(values.length / 4);
    int direction = Long.compare(values[0], values[1]);
    return direction != 0
        && IntStream.range(1, values.length)
            .allMatch(it -> Long.compare(values[it - 1], values[it]) == direction);
  }

  /** From this piece on, the last that all the cuts have reached, or else that some have. */
  private int lastPiece(Local local, int from, boolean all) {
    int process = local.process();
    int before = run.first(process) - 1;
    for (int to = local.last(); from < to; ) {
      int middle = (from + to + 1) >>> 1;
      int event = before + local.states()[middle];
      if (all ? settled.isInAll(process, event) : !settled.isInNone(process, event)) {
        from = middle;
      } else {
        to = middle - 1;
      }
    }
    return from;
  }

  private GroundTerm traffic(Traffic traffic) {
    meter.charge(2L * traffic.messages().length);
    IntArrayList messages = new IntArrayList();
    LongArrayList weights = new LongArrayList();
    long certain = 0;
    for (int i = 0; i < traffic.messages().length; i++) {
      int message = traffic.messages()[i];
      int send = run.send(message);
      int sender = run.processOf(send);
      int receive = run.receive(message);
      if (settled.isInNone(sender, send)
          || receive != Run.LOST && settled.isInAll(run.destination(message), receive)) {
        continue;
      }
      if (settled.isInAll(sender, send)
          && (receive == Run.LOST || settled.isInNone(run.destination(message), receive))) {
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
