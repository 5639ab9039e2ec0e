package io.cutcheck.verify.rules;

import io.cutcheck.query.Lists;
import io.cutcheck.query.meter.Meter;
import io.cutcheck.verify.run.Run;
import io.cutcheck.verify.sums.TiedEvents;
import io.cutcheck.verify.term.GroundTerm;
import io.cutcheck.verify.term.GroundTerm.Constant;
import io.cutcheck.verify.term.GroundTerm.Local;
import io.cutcheck.verify.term.GroundTerm.Part;
import io.cutcheck.verify.term.GroundTerm.Sum;
import io.cutcheck.verify.term.GroundTerm.Traffic;
import io.cutcheck.verify.term.TermRewriter;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;

/**
 * Simplifies terms for the cuts that have all or none of each component of {@link TiedEvents}. A
 * local is then a function of the components in which it changes, and can be read from any process
 * that has an event in each of those.
 */
final class LockstepRewriter extends TermRewriter {
  private static final int STEPS_PER_CHANGE = 4;

  /** A process, with the state that it has reached once the cut has each of some components. */
  private record Host(int process, int[] states) {}

  private final Run run;
  private final IntUnaryOperator componentOf;
  private final Map<IntList, Host> hosts = new HashMap<>();

  LockstepRewriter(Run run, IntUnaryOperator componentOf, Meter meter) {
    super(meter);
    this.run = run;
    this.componentOf = componentOf;
    terms.keepSumsWhole();
  }

  /** Without those that are false at all such cuts. */
  GroundTerm withoutFalseDisjuncts(GroundTerm conjunct) {
    List<GroundTerm> kept = Lists.filter(conjunct.disjuncts(), it -> rewrite(it).max() != 0);
    return kept.isEmpty() ? Constant.ZERO : terms.extreme(true, kept);
  }

  @Override
  protected GroundTerm replace(GroundTerm term) {
    return switch (term) {
      case Local it -> onHost(it);
      case Traffic it -> {
        meter.charge((long) STEPS_PER_CHANGE * it.messages().length);
        yield IntStream.of(it.messages()).allMatch(this::isNeverInFlight) ? Constant.ZERO : it;
      }
      case Sum it when steadyValue(it) instanceof Constant steady -> steady;
      default -> withRewrittenOperands(term);
    };
  }

  /** Null unless the sum is linear, and its changes cancel within each component. */
  private GroundTerm steadyValue(Sum sum) {
    if (!Lists.all(sum.parts(), Part::isLinear)) {
      return null;
    }
    var weights = new Long2LongOpenHashMap();
    weights.put(TiedEvents.IN_ALL, sum.constant());
    sum.parts().forEach(part -> addWeights(part, weights));
    Constant first = new Constant(weights.remove(TiedEvents.IN_ALL));
    weights.remove(TiedEvents.IN_NONE);
    return weights.values().longStream().allMatch(it -> it == 0) ? first : null;
  }

  /** The weights may wrap around, since the sum's value fits 64 bits. */
  private void addWeights(Part linear, Long2LongOpenHashMap weights) {
    if (linear.term() instanceof Local local) {
      meter.charge(2L * STEPS_PER_CHANGE * local.pieces());
      long[] values = local.values();
      weights.addTo(TiedEvents.IN_ALL, linear.factor() * values[local.first()]);
      for (int piece = local.first(); piece < local.last(); piece++) {
        weights.addTo(
            componentEnding(local, piece), linear.factor() * (values[piece + 1] - values[piece]));
      }
    } else if (linear.term() instanceof Traffic(int[] messages, long[] each, _, _)) {
      meter.charge(4L * STEPS_PER_CHANGE * messages.length);
      for (int i = 0; i < messages.length; i++) {
        weights.addTo(componentOf.applyAsInt(run.send(messages[i])), linear.factor() * each[i]);
        weights.addTo(componentReceiving(messages[i]), -linear.factor() * each[i]);
      }
    }
  }

  private boolean isNeverInFlight(int message) {
    return componentOf.applyAsInt(run.send(message)) == componentReceiving(message);
  }

  private int componentReceiving(int message) {
    int receive = run.receive(message);
    return receive == Run.LOST ? TiedEvents.IN_NONE : componentOf.applyAsInt(receive);
  }

  private int componentEnding(Local local, int piece) {
    return piece == local.last()
        ? TiedEvents.IN_NONE
        : componentOf.applyAsInt(run.first(local.process()) + local.end(piece) - 1);
  }

  /** No cut is in a piece that begins and ends in one component. */
  private GroundTerm onHost(Local local) {
    meter.charge((long) STEPS_PER_CHANGE * local.pieces());
    IntList components = new IntArrayList();
    int[] states = new int[local.pieces()];
    long[] values = new long[local.pieces()];
    int begins = TiedEvents.IN_ALL;
    for (int piece = local.first(); piece <= local.last(); piece++) {
      int ends = componentEnding(local, piece);
      int kept = components.size();
      if (begins != ends && (kept == 0 || values[kept - 1] != local.values()[piece])) {
        states[kept] = kept == 0 ? 0 : local.states()[piece];
        values[kept] = local.values()[piece];
        components.add(begins);
      }
      begins = ends;
    }
    Host host = hosts.computeIfAbsent(components, _ -> new Host(local.process(), states));
    return Local.of(host.process, host.states, values, 0, components.size() - 1);
  }
}
