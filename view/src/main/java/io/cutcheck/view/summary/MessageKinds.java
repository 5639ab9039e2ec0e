package io.cutcheck.view.summary;

import io.cutcheck.trace.Field;
import io.cutcheck.trace.Messages;
import io.cutcheck.trace.Trace;
import io.cutcheck.trace.ValueType;
import io.cutcheck.view.summary.RunSummary.FieldUse;
import io.cutcheck.view.summary.RunSummary.MessageKind;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** Guesses which field tells a message's kind, and counts the messages of each. */
final class MessageKinds {
  private static final int MOST_KINDS = 200;
  private static final Set<String> USUAL_NAMES = Set.of("kind", "type");

  private static final class Counts {
    final List<String> fields = new ArrayList<>();
    int sent;
    int lost;
    int duplicated;
  }

  private MessageKinds() {}

  /**
   * A string field with few values: one of a usual name, or else the one that most messages carry.
   */
  static Optional<String> chooseField(List<FieldUse> fields) {
    return fields.stream()
        .filter(use -> use.values().type() == ValueType.STRING)
        .filter(use -> use.values().distinct() <= MOST_KINDS)
        .max(
            Comparator.<FieldUse, Boolean>comparing(use -> USUAL_NAMES.contains(use.name()))
                .thenComparingInt(FieldUse::messages))
        .map(FieldUse::name);
  }

  static List<MessageKind> count(Trace trace, Optional<String> kindField) {
    Field kind = kindField.map(trace.fields()::get).orElse(null);
    Messages messages = trace.messages();
    var byCode = new Long2ObjectOpenHashMap<Counts>();
    Counts[] byMessage = new Counts[messages.count()];
    for (int message = 0; message < messages.count(); message++) {
      long code = kind == null ? 0 : kind.valueOf(message);
      Counts counts = byCode.computeIfAbsent(code, (long _) -> new Counts());
      counts.sent++;
      counts.lost += messages.deliveries(message) == 0 ? 1 : 0;
      counts.duplicated += messages.deliveries(message) > 1 ? 1 : 0;
      byMessage[message] = counts;
    }
    for (Field field : trace.fields().values()) {
      for (int entry = 0; field != kind && entry < field.size(); entry++) {
        List<String> seen = byMessage[field.message(entry)].fields;
        if (seen.isEmpty() || !seen.getLast().equals(field.name())) {
          seen.add(field.name());
        }
      }
    }
    var kinds = new ArrayList<MessageKind>();
    byCode.forEach(
        (code, counts) ->
            kinds.add(
                new MessageKind(
                    trace.strings().get(code),
                    counts.sent,
                    counts.lost,
                    counts.duplicated,
                    List.copyOf(counts.fields))));
    kinds.sort(Comparator.comparing(MessageKind::name));
    return kinds;
  }
}
