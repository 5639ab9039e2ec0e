package io.cutcheck.check;

import io.cutcheck.trace.Field;
import io.cutcheck.trace.Trace;
import io.cutcheck.trace.ValueType;
import io.cutcheck.trace.Variable;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArraySet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntPredicate;
import java.util.regex.Pattern;

/**
 * Says what a process, a message or an event is, in words that are the same in every run of a
 * system: roles, kinds and labels, with each number in them written as "#". It also counts how
 * common each sort of event is in this run.
 */
final class EventDescriptions {
  private static final List<String> KIND_FIELDS = List.of("kind", "type", "op", "method");
  private static final Pattern NUMBER = Pattern.compile("[0-9a-fA-F-]{16,}|[0-9]+");

  /**
   * What an event does: its label, and the codes of the kinds of message that it sends, if told.
   */
  record EventSort(String label, LongSet kinds) {
    boolean isBlank() {
      return label.isEmpty() && kinds.isEmpty();
    }
  }

  private final Trace trace;
  private final Field kindField;
  private final Map<EventSort, Integer> counts = new HashMap<>();
  private Map<String, Integer> labelCounts;

  EventDescriptions(Trace trace) {
    this.trace = trace;
    this.kindField =
        KIND_FIELDS.stream()
            .flatMap(
                ending ->
                    trace.fields().values().stream()
                        .filter(
                            it ->
                                it.type() == ValueType.STRING
                                    && it.name().toLowerCase(Locale.ROOT).endsWith(ending)))
            .reduce((best, other) -> other.size() > best.size() ? other : best)
            .orElse(null);
  }

  /** The process's first value of the variable "role". */
  Optional<String> roleOf(int process) {
    Variable role = trace.variables().get("role");
    return role == null
            || role.type() != ValueType.STRING
            || role.first(process) == role.first(process + 1)
        ? Optional.empty()
        : words(role.value(role.first(process)));
  }

  /** The message's value of the commonest string field whose name ends in "kind" or the like. */
  Optional<String> kindOf(int message) {
    return kindField == null ? Optional.empty() : words(kindField.valueOf(message));
  }

  private Optional<String> words(long code) {
    return Optional.of(Reason.shorten(NUMBER.matcher(trace.strings().get(code)).replaceAll("#")))
        .filter(text -> !text.isEmpty());
  }

  /** The event's sort, by its label and those of its messages that are chosen. */
  EventSort sortOf(int event, IntPredicate chosen) {
    return new EventSort(words(trace.labels().codeOf(event)).orElse(""), kindsSent(event, chosen));
  }

  private LongSet kindsSent(int event, IntPredicate chosen) {
    LongSet kinds = new LongArraySet();
    for (int message = trace.messages().firstSent(event);
        kindField != null && message < trace.messages().firstSent(event + 1);
        message++) {
      if (kindField.valueOf(message) != 0 && chosen.test(message)) {
        kinds.add(kindField.valueOf(message));
      }
    }
    return kinds;
  }

  /** As in {@code "on vote" sending abort and result}. */
  String describe(EventSort sort) {
    List<String> kinds =
        sort.kinds
            .longStream()
            .mapToObj(code -> words(code).orElseThrow())
            .distinct()
            .sorted()
            .toList();
    return (sort.label.isEmpty() ? "an event" : '"' + sort.label + '"')
        + (kinds.isEmpty() ? "" : " sending " + AggregateSummary.inWords(kinds, kinds.size()));
  }

  /** How many events have the sort's label and, if it names any, send just its kinds of message. */
  synchronized int count(EventSort sort) {
    if (labelCounts == null) {
      countLabels();
    }
    return sort.kinds.isEmpty()
        ? labelCounts.get(sort.label)
        : counts.computeIfAbsent(sort, this::countSenders);
  }

  private void countLabels() {
    var byCode = new Long2IntOpenHashMap();
    for (int event = 0; event < trace.events().count(); event++) {
      byCode.addTo(trace.labels().codeOf(event), 1);
    }
    labelCounts = new HashMap<>();
    byCode.forEach((code, count) -> labelCounts.merge(words(code).orElse(""), count, Integer::sum));
  }

  private int countSenders(EventSort sort) {
    var labelled = new BitSet();
    for (int code : trace.labels().codes()) {
      labelled.set(code, words(code).orElse("").equals(sort.label));
    }
    labelled.set(0, sort.label.isEmpty());
    int count = 0;
    for (int event = 0; event < trace.events().count(); event++) {
      if (labelled.get((int) trace.labels().codeOf(event))
          && kindsSent(event, _ -> true).equals(sort.kinds)) {
        count++;
      }
    }
    return count;
  }
}
