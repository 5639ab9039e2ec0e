package io.cutcheck.importer.jepsen;

import io.cutcheck.importer.ImportException;
import io.cutcheck.importer.jepsen.HistoryEntry.Type;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/**
 * Finds each call's key: its {@code :key}, or the first of a pair of a key and a value, as
 * jepsen.independent makes them. If one call has a key, all that bear on the verdict must.
 */
final class IndependentKeys {
  private IndependentKeys() {}

  static List<ClientCall> split(List<ClientCall> calls) throws ImportException {
    if (calls.stream().anyMatch(it -> it.key() != null)) {
      for (ClientCall call : calls) {
        if (call.key() == null && needsAKey(call)) {
          throw call.fault("it has no :key, though other calls have");
        }
      }
      return calls;
    } else if (!arePairs(calls)) {
      return calls;
    }
    List<ClientCall> keyed = new ArrayList<>(calls.size());
    for (ClientCall call : calls) {
      keyed.add(split(call));
    }
    return keyed;
  }

  /** A value may be a pair by itself, so only a read or a compare-and-set can show keys. */
  private static boolean arePairs(List<ClientCall> calls) {
    boolean all = calls.stream().allMatch(it -> EdnValues.isPair(it.argument()));
    boolean allWrites =
        calls.stream()
            .allMatch(
                it -> it.takesNoArgument() || !needsAKey(it) || EdnValues.isPair(it.argument()));
    for (ClientCall call : calls) {
      boolean showsKeys;
      if (!EdnValues.isPair(call.argument())) {
        showsKeys = isInvokedWithItsKey(call);
      } else if (call.is("cas")) {
        Object first = first(call.argument());
        showsKeys =
            EdnValues.isPair(last(call.argument()))
                && (all || allWrites && first != null && !(first instanceof List<?>));
      } else {
        showsKeys = call.takesNoArgument() && (all || last(call.argument()) == null);
      }
      if (showsKeys) {
        return true;
      }
    }
    return false;
  }

  private static boolean isInvokedWithItsKey(ClientCall call) {
    return call.takesNoArgument()
        && call.argument() != null
        && EdnValues.isPair(call.result())
        && call.argument().equals(first(call.result()));
  }

  private static ClientCall split(ClientCall call) throws ImportException {
    Object asked = call.argument();
    Object done = call.result();
    boolean isSilent =
        done == null && !(call.isOk() && call.takesNoArgument())
            || CallValues.hasErrorAsValue(call);
    if (EdnValues.isPair(asked)) {
      if (isSilent) {
        return call.with(first(asked), last(asked), null);
      } else if (EdnValues.isPair(done)
          && (first(asked) == null || Objects.equals(first(asked), first(done)))) {
        return call.with(first(done), last(asked), last(done));
      }
    } else if (EdnValues.isPair(done) && (asked == null || isInvokedWithItsKey(call))) {
      return call.with(first(done), null, last(done));
    }
    if (needsAKey(call)) {
      throw call.fault(
          "the history's values are [key value], but it is invoked with %s and completed with %s"
              .formatted(EdnValues.excerpt(asked), EdnValues.excerpt(done)));
    }
    return call.with(null, asked, null);
  }

  /** Whether it may have had an effect, or have found something. */
  private static boolean needsAKey(ClientCall call) {
    return call.isOk()
        || call.is("cas")
        || call.outcome() == Type.INFO && !call.is("read") && !call.is("get");
  }

  private static Object first(Object pair) {
    return ((List<?>) pair).getFirst();
  }

  private static Object last(Object pair) {
    return ((List<?>) pair).getLast();
  }
}
