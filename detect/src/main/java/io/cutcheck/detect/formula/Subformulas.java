package io.cutcheck.detect.formula;

import io.cutcheck.detect.limits.EngineLimits;
import io.cutcheck.trace.Messages;
import io.cutcheck.trace.Trace;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/** Lists the parts of formulas and terms. */
public final class Subformulas {
  private Subformulas() {}

  /** The formulas and terms that this formula or term is made of. */
  public static List<?> of(Object whole) {
    return switch (whole) {
      case Formula.Local local -> List.of(local.holds());
      case Formula.Compare(_, Term left, Term right) -> List.of(left, right);
      case Formula.All all -> all.parts();
      case Formula.Any any -> any.parts();
      case Term.Sum sum -> sum.addends().stream().map(Term.Addend::term).toList();
      case Term.Product(Term left, Term right) -> List.of(left, right);
      case Term.Quotient quotient -> List.of(quotient.dividend());
      case Term.Remainder remainder -> List.of(remainder.dividend());
      case Term.Extreme extreme ->
          extreme.options().stream().flatMap(it -> Stream.of(it.guard(), it.value())).toList();
      case Term.Choice choice -> List.of(choice.condition(), choice.then(), choice.otherwise());
      default -> List.of();
    };
  }

  /**
   * The local values that a formula or term reads, perhaps with repeats. Empty if it reads
   * messages, or has more parts than the limit.
   */
  public static Optional<List<StepFunction>> localValues(Object whole, int mostParts) {
    List<Object> all = new ArrayList<>(List.of(whole));
    for (int next = 0; next < all.size(); next++) {
      all.addAll(of(all.get(next)));
      if (all.size() > mostParts || all.get(next) instanceof InFlightSum) {
        return Optional.empty();
      }
    }
    return Optional.of(
        all.stream().filter(StepFunction.class::isInstance).map(StepFunction.class::cast).toList());
  }

  /** Whether the events of too many processes can change it for a search to have much hope. */
  public static boolean isWide(Object whole, Trace trace) {
    BitSet processes = new BitSet();
    Set<Object> seen = Collections.newSetFromMap(new IdentityHashMap<>());
    List<Object> path = new ArrayList<>(List.of(whole));
    while (!path.isEmpty() && processes.cardinality() <= EngineLimits.PROCESSES_FOR_SEARCH_FIRST) {
      Object part = path.removeLast();
      if (!seen.add(part)) {
        continue;
      }
      of(part).forEach(path::add);
      if (part instanceof StepFunction steps) {
        processes.set(steps.process());
      } else if (part instanceof InFlightSum sum) {
        for (int at = 0; at < sum.size(); at++) {
          int receive = trace.messages().receiveEvent(sum.message(at));
          processes.set(trace.events().processOf(trace.messages().sendEvent(sum.message(at))));
          if (receive != Messages.LOST) {
            processes.set(trace.events().processOf(receive));
          }
        }
      }
    }
    return processes.cardinality() > EngineLimits.PROCESSES_FOR_SEARCH_FIRST;
  }

  /** The whole and everything in it, each once, in an order that depends only on their shape. */
  public static List<Object> within(Object whole) {
    Set<Object> seen = Collections.newSetFromMap(new IdentityHashMap<>());
    List<Object> all = new ArrayList<>(List.of(whole));
    for (int next = 0; next < all.size(); next++) {
      for (Object part : of(all.get(next))) {
        if (seen.add(part)) {
          all.add(part);
        }
      }
    }
    return all;
  }
}
