package io.cutcheck.importer.jepsen;

import io.cutcheck.importer.ImportException;
import io.cutcheck.importer.jepsen.HistoryEntry.Type;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * A history's calls, in the order in which they began, and what its nemesis did.
 *
 * @param faults by their places
 */
record JepsenHistory(
    List<ClientCall> calls, SortedMap<Integer, HistoryEntry> faults, List<String> notes) {
  private static final Set<String> WITHOUT_ARGUMENT =
      Set.of("read", "get", "dequeue", "drain", "acquire", "release", "generate");

  static JepsenHistory of(List<HistoryEntry> entries) throws ImportException {
    List<ClientCall> calls = new ArrayList<>();
    SortedMap<Integer, HistoryEntry> faults = new TreeMap<>();
    Map<Long, Integer> open = new HashMap<>();
    Map<Long, Integer> latest = new HashMap<>();
    int uninvoked = 0;
    for (int at = 0; at < entries.size(); at++) {
      HistoryEntry entry = entries.get(at);
      if (!(entry.process() instanceof Long process)) {
        requireNemesis(entry, at);
        faults.put(at, entry);
      } else if (entry.type() == Type.INVOKE) {
        if (open.put(process, at) instanceof Integer earlier) {
          throw new ImportException(
              "entry %d: process %d invokes again while its entry %d has no completion"
                  .formatted(at, process, earlier));
        }
      } else {
        Integer began = open.remove(process);
        uninvoked += began == null ? 1 : 0;
        calls.add(
            began == null
                ? call(entry, entry, latest.getOrDefault(process, -1), at)
                : call(entries.get(began), entry, began, at));
        latest.put(process, at);
      }
    }
    for (int began : open.values()) {
      calls.add(call(entries.get(began), entries.get(began), began, began));
    }
    calls.sort(Comparator.comparingInt(ClientCall::began).thenComparingInt(ClientCall::ended));
    List<String> notes = new ArrayList<>();
    if (uninvoked > 0) {
      notes.add(
          "%d completions have no invocation; each is taken to begin as early as its process allows"
              .formatted(uninvoked));
    }
    return new JepsenHistory(areKeyed(calls) ? withKeys(calls) : calls, faults, notes);
  }

  /** An operation of a client that was passed over would go unchecked. */
  private static void requireNemesis(HistoryEntry entry, int at) throws ImportException {
    if (entry.type() != Type.INFO && !EdnValues.word(entry.process()).contains("nemesis")) {
      throw new ImportException(
          "entry %d: its process is %s, but a client's is an integer"
              .formatted(at, EdnValues.excerpt(entry.process())));
    }
  }

  private static ClientCall call(HistoryEntry first, HistoryEntry last, int began, int ended)
      throws ImportException {
    String function = Objects.requireNonNullElse(first.function(), "txn");
    // A client may choose what it writes only when it does so.
    boolean isLate = first.value() == null && !WITHOUT_ARGUMENT.contains(function);
    var call =
        new ClientCall(
            (Long) first.process(),
            function,
            last.type() == Type.INVOKE ? Type.INFO : last.type(),
            first.key(),
            isLate && last.type() == Type.OK ? last.value() : first.value(),
            last.type() == Type.OK ? last.value() : null,
            last.error(),
            began,
            ended);
    if (last.function() != null && !call.is(last.function())) {
      throw call.fault("it is completed as a " + last.function());
    }
    return call;
  }

  /** Whether each value is a pair of a key and a value, as jepsen.independent makes them. */
  private static boolean areKeyed(List<ClientCall> calls) {
    return calls.stream().allMatch(it -> it.key() == null && EdnValues.isPair(it.argument()))
        && calls.stream()
            .anyMatch(
                it ->
                    WITHOUT_ARGUMENT.contains(it.function())
                        || it.is("cas") && EdnValues.isPair(((List<?>) it.argument()).getLast()));
  }

  private static List<ClientCall> withKeys(List<ClientCall> calls) throws ImportException {
    List<ClientCall> keyed = new ArrayList<>();
    for (ClientCall it : calls) {
      List<?> pair = (List<?>) it.argument();
      if (it.isOk()
          && !(EdnValues.isPair(it.result())
              && Objects.equals(((List<?>) it.result()).getFirst(), pair.getFirst()))) {
        throw it.fault(
            "it is invoked with [key value], but completed with " + EdnValues.excerpt(it.result()));
      }
      Object result = it.isOk() ? ((List<?>) it.result()).getLast() : null;
      keyed.add(
          new ClientCall(
              it.process(),
              it.function(),
              it.outcome(),
              pair.getFirst(),
              pair.getLast(),
              result,
              it.error(),
              it.began(),
              it.ended()));
    }
    return keyed;
  }
}
