package io.cutcheck.importer.jepsen;

import io.cutcheck.importer.DoubtKind;
import io.cutcheck.importer.ImportDoubts;
import io.cutcheck.importer.ImportException;
import io.cutcheck.importer.jepsen.EdnValues.EdnKeyword;
import io.cutcheck.importer.jepsen.HistoryEntry.Type;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;

/**
 * Settles what each call has asked for. A client may choose a value only when it writes it, so a
 * completion may fill in its invocation's nils. It may say nothing, and must otherwise agree.
 */
final class CallValues {
  private CallValues() {}

  /** Afterwards only a call that is ok has a result. */
  static List<ClientCall> settle(
      List<ClientCall> calls, boolean areTransactions, ImportDoubts doubts) throws ImportException {
    List<ClientCall> settled = new ArrayList<>(calls.size());
    Set<String> late = new HashSet<>();
    for (ClientCall call : calls) {
      Object argument = call.argument();
      if (!saysNothing(call)) {
        if (areTransactions) {
          argument = steps(call);
        } else if (!call.takesNoArgument() && !call.is("transfer")) {
          argument = filled(argument, call.result(), call);
          if (!Objects.equals(argument, call.argument())) {
            late.add(call.function());
          }
        }
      }
      settled.add(call.with(call.key(), argument, call.isOk() ? call.result() : null));
    }
    for (ClientCall call : settled) {
      if (call.outcome() == Type.INFO && late.contains(call.function()) && lacksItsValue(call)) {
        doubts.add(
            DoubtKind.GUESSED_VALUE,
            "entry %d, a %s, is taken to store nil, though others show their value only when they complete"
                .formatted(call.ended(), call.function()));
      }
    }
    return settled;
  }

  private static boolean saysNothing(ClientCall call) {
    return call.result() == null || hasErrorAsValue(call);
  }

  /** Early versions of Jepsen put an error, such as :timed-out, in the place of the value. */
  static boolean hasErrorAsValue(ClientCall call) {
    return !call.isOk()
        && call.argument() != null
        && (call.result() instanceof EdnKeyword
            || call.result() instanceof String && !(call.argument() instanceof String));
  }

  private static boolean lacksItsValue(ClientCall call) {
    return call.argument() == null
        || call.is("cas") && call.argument() instanceof List<?> pair && pair.contains(null);
  }

  /** What a read finds is its completion's alone to say. */
  private static Object steps(ClientCall call) throws ImportException {
    if (!(call.argument() instanceof List<?> asked
        && call.result() instanceof List<?> done
        && asked.size() == done.size())) {
      return filled(call.argument(), call.result(), call);
    }
    for (int at = 0; at < asked.size(); at++) {
      if (Transaction.wordOf(asked.get(at)).equals("r") && done.get(at) instanceof List<?> step) {
        filled(
            ((List<?>) asked.get(at)).subList(0, 2),
            step.subList(0, Math.min(2, step.size())),
            call);
      } else {
        filled(asked.get(at), done.get(at), call);
      }
    }
    return done;
  }

  private static Object filled(Object asked, Object done, ClientCall call) throws ImportException {
    if (asked == null || asked.equals(done)) {
      return done;
    } else if (asked instanceof List<?> some
        && done instanceof List<?> others
        && some.size() == others.size()) {
      for (int at = 0; at < some.size(); at++) {
        filled(some.get(at), others.get(at), call);
      }
      return done;
    }
    throw contradiction(call);
  }

  private static ImportException contradiction(ClientCall call) {
    return call.fault(
        "it is invoked with %s, but completed with %s"
            .formatted(EdnValues.excerpt(call.argument()), EdnValues.excerpt(call.result())));
  }
}
