package io.cutcheck.verify.rules;

import io.cutcheck.query.meter.Meter;
import io.cutcheck.verify.run.Run;
import io.cutcheck.verify.term.Term;
import io.cutcheck.verify.term.Term.Local;
import io.cutcheck.verify.term.Term.Part;
import io.cutcheck.verify.term.Term.Sum;
import io.cutcheck.verify.term.Term.Threshold;
import io.cutcheck.verify.term.Term.Traffic;
import java.util.List;

/** A threshold in the one form that the rules use: the constant plus the parts is at least 0. */
record Inequality(long constant, List<Part> parts) {
  static Inequality of(Threshold threshold) {
    Term term = threshold.term();
    List<Part> parts = term instanceof Sum sum ? sum.parts() : List.of(new Part(1, term));
    long constant =
        Math.subtractExact(term instanceof Sum sum ? sum.constant() : 0, threshold.bound());
    return threshold.reached()
        ? new Inequality(constant, parts)
        : new Inequality(
            ~constant,
            parts.stream()
                .map(part -> new Part(Math.negateExact(part.factor()), part.term()))
                .toList());
  }

  /** By how much it is met when every part is at its greatest. */
  long slack() {
    return parts.stream().mapToLong(Part::max).reduce(constant, Math::addExact);
  }

  /** Whether {@link #weigh} is exact. */
  boolean isLinear() {
    return parts.stream()
        .allMatch(it -> it.term() instanceof Local || it.term() instanceof Traffic);
  }

  /** Whether it spans more than a sweep of two processes can cover. */
  boolean isWide() {
    return parts.size() > 2 || parts.stream().anyMatch(part -> part.term() instanceof Traffic);
  }

  /**
   * At a consistent cut, the left side is at most the base plus the weights of the cut's events.
   */
  record Weights(long base, long[] ofEvent) {}

  Weights weigh(Run run, Meter meter) {
    meter.charge(run.events() / 4);
    long[] weights = new long[run.events()];
    long base = constant;
    for (Part part : parts) {
      long factor = part.factor();
      switch (part.term()) {
        case Local local -> {
          long[] values = local.values();
          base = Math.addExact(base, Math.multiplyExact(factor, values[local.first()]));
          for (int piece = local.first() + 1; piece <= local.last(); piece++) {
            int event = run.first(local.process()) + local.states()[piece] - 1;
            add(weights, event, factor, Math.subtractExact(values[piece], values[piece - 1]));
          }
        }
        case Traffic traffic -> {
          for (int i = 0; i < traffic.messages().length; i++) {
            int message = traffic.messages()[i];
            add(weights, run.send(message), factor, traffic.weights()[i]);
            if (run.receive(message) != Run.LOST) {
              add(weights, run.receive(message), factor, Math.negateExact(traffic.weights()[i]));
            }
          }
        }
        default -> base = Math.addExact(base, part.max());
      }
    }
    return new Weights(base, weights);
  }

  static void add(long[] weights, int event, long factor, long amount) {
    weights[event] = Math.addExact(weights[event], Math.multiplyExact(factor, amount));
  }
}
