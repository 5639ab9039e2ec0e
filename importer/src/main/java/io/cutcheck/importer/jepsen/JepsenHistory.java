package io.cutcheck.importer.jepsen;

import io.cutcheck.importer.DoubtKind;
import io.cutcheck.importer.ImportDoubts;
import io.cutcheck.importer.ImportException;
import io.cutcheck.importer.jepsen.HistoryEntry.Type;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * A history's calls, in the order in which they began, and what its nemesis did.
 *
 * @param faults by their places
 * @param doubts all that is guessed or left unjudged, which the run keeps
 */
record JepsenHistory(
    List<ClientCall> calls, SortedMap<Integer, HistoryEntry> faults, ImportDoubts doubts) {

  static JepsenHistory of(List<HistoryEntry> entries, Optional<Workload> named, ImportDoubts doubts)
      throws ImportException {
    requireRisingIndex(entries);
    SortedMap<Integer, HistoryEntry> faults = new TreeMap<>();
    List<ClientCall> calls = paired(entries, faults, doubts);
    holdAgainstTimes(entries, calls, doubts);
    boolean areTransactions =
        named.map(Workload::isTransactional).orElseGet(() -> Workload.areTransactions(calls));
    return new JepsenHistory(
        CallValues.settle(
            areTransactions ? calls : IndependentKeys.split(calls), areTransactions, doubts),
        faults,
        doubts);
  }

  private static void requireRisingIndex(List<HistoryEntry> entries) throws ImportException {
    long highest = HistoryEntry.ABSENT;
    for (int at = 0; at < entries.size(); at++) {
      long index = entries.get(at).index();
      if (index != HistoryEntry.ABSENT && index <= highest) {
        throw new ImportException(
            ("entry %d: its :index is %d, after %d; sort one history's entries by it, and import"
                    + " each history by itself")
                .formatted(at, index, highest));
      }
      highest = Math.max(highest, index);
    }
  }

  /**
   * Jepsen's threads read the clock before they add an entry, so neighbours' times may be out of
   * order. But no call can end before one began that the entries put wholly before it.
   */
  private static void holdAgainstTimes(
      List<HistoryEntry> entries, List<ClientCall> calls, ImportDoubts doubts) {
    List<ClientCall> byEnd =
        calls.stream()
            .filter(it -> it.isOk() && isInvoked(it, entries))
            .sorted(Comparator.comparingInt(ClientCall::ended))
            .toList();
    long latest = HistoryEntry.ABSENT;
    int ended = 0;
    for (ClientCall call : calls) {
      for (; ended < byEnd.size() && byEnd.get(ended).ended() < call.began(); ended++) {
        latest = Math.max(latest, entries.get(byEnd.get(ended).began()).time());
      }
      long time = entries.get(call.ended()).time();
      if (call.ended() > call.began() && time != HistoryEntry.ABSENT && time < latest) {
        doubts.add(
            DoubtKind.ODD_TIMES,
            "the order of the entries counts, but by its :time entry %d comes before calls that are listed earlier"
                .formatted(call.ended()));
        return;
      }
    }
  }

  private static boolean isInvoked(ClientCall call, List<HistoryEntry> entries) {
    return call.began() >= 0 && entries.get(call.began()).type() == Type.INVOKE;
  }

  private static List<ClientCall> paired(
      List<HistoryEntry> entries, Map<Integer, HistoryEntry> faults, ImportDoubts doubts)
      throws ImportException {
    List<ClientCall> calls = new ArrayList<>();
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
    if (uninvoked > 0) {
      doubts.add(
          DoubtKind.MISSING_INVOCATIONS,
          "%d completions have no invocation; each is taken to begin as early as its process allows"
              .formatted(uninvoked));
    }
    return calls;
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
    var call =
        new ClientCall(
            (Long) first.process(),
            Objects.requireNonNullElse(first.function(), "txn"),
            last.type() == Type.INVOKE ? Type.INFO : last.type(),
            first.key() == null ? last.key() : first.key(),
            first.value(),
            last.value(),
            last.error(),
            began,
            ended);
    if (last.function() != null && !call.is(last.function())) {
      throw call.fault("it is completed as a " + last.function());
    } else if (last.key() != null && !last.key().equals(call.key())) {
      throw call.fault("it is completed with another :key, " + EdnValues.excerpt(last.key()));
    }
    return call;
  }
}
