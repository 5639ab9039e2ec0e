package io.cutcheck.check;

import io.cutcheck.trace.Field;
import io.cutcheck.trace.Trace;
import io.cutcheck.trace.ValueType;
import io.cutcheck.trace.Variable;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.Pattern;

/**
 * Says what a process, a message or an event is, in words that are the same in every run of a
 * system: roles, kinds and labels, with each number in them written as "#".
 */
final class EventDescriptions {
  private static final List<String> KIND_FIELDS = List.of("kind", "type", "op", "method");
  private static final Pattern NUMBER = Pattern.compile("[0-9a-fA-F-]{16,}|[0-9]+");

  private final Trace trace;
  private final Field kindField;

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

  /** As in {@code on leader}, by the variable "role" after the event; empty if there is none. */
  String onRole(int event) {
    Variable role = trace.variables().get("role");
    return role == null || role.type() != ValueType.STRING
        ? ""
        : words(role.valueAt(trace.events().processOf(event), trace.events().numberOf(event)))
            .map(it -> " on " + it)
            .orElse("");
  }

  /** Its label or, without one, the kind of message that it receives. */
  String sortOf(int event) {
    return labelOf(event)
        .or(
            () ->
                trace
                    .messages()
                    .receivedBy(event)
                    .mapToObj(this::kindOf)
                    .flatMap(Optional::stream)
                    .findFirst())
        .orElse("an event");
  }

  /** The message's value of the commonest string field whose name ends in "kind" or the like. */
  Optional<String> kindOf(int message) {
    return kindField == null ? Optional.empty() : words(kindField.valueOf(message));
  }

  private Optional<String> words(long code) {
    return Optional.of(CauseKeys.word(NUMBER.matcher(trace.strings().get(code)).replaceAll("#")))
        .filter(text -> !text.isEmpty());
  }

  /** The event's label, in quotes. */
  Optional<String> labelOf(int event) {
    return words(trace.labels().codeOf(event)).map(label -> '"' + label + '"');
  }

  /** As in {@code "on vote" sending abort and result}. */
  String ofEvent(int event) {
    List<String> kinds =
        trace
            .messages()
            .sentBy(event)
            .mapToObj(this::kindOf)
            .flatMap(Optional::stream)
            .distinct()
            .sorted()
            .toList();
    return labelOf(event).orElse("an event")
        + (kinds.isEmpty() ? "" : " sending " + AggregateSummary.inWords(kinds, kinds.size()));
  }

  /** As in {@code the commit from c1 to s2}. */
  String ofMessage(int message) {
    List<String> names = trace.processNames();
    return "%s from %s to %s"
        .formatted(
            kindOf(message).map(kind -> "the " + kind).orElse("a message"),
            names.get(trace.events().processOf(trace.messages().sendEvent(message))),
            names.get(trace.messages().destination(message)));
  }
}
