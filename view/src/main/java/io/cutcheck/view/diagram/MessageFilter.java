package io.cutcheck.view.diagram;

import io.cutcheck.trace.Events;
import io.cutcheck.trace.Field;
import io.cutcheck.trace.MapVariable;
import io.cutcheck.trace.Messages;
import io.cutcheck.trace.Trace;
import io.cutcheck.trace.ValueType;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Chooses messages by their fields. Its text is a list of alternatives with commas between them.
 * Each is {@code txn = 17} (or {@code txn[17]}), the name of a field that must be set, or a value
 * that some string field must have, such as a kind.
 */
final class MessageFilter implements IntPredicate {
  private static final Pattern EQUATION =
      Pattern.compile("([^=\\[\\s]+)\\s*(?:==?\\s*(.+)|\\[(.+)])");

  private final Trace trace;
  private final List<IntPredicate> alternatives = new ArrayList<>();
  private final List<MapEntry> entries = new ArrayList<>();

  private record MapEntry(MapVariable map, int key) {}

  /**
   * @throws IllegalArgumentException if the text names something that the run does not have
   */
  MessageFilter(Trace trace, String text) {
    this.trace = trace;
    for (String alternative : text.split(",")) {
      Matcher equation = EQUATION.matcher(alternative.strip());
      if (equation.matches()) {
        String value = equation.group(equation.group(2) == null ? 3 : 2);
        addEquation(equation.group(1), VariableTrack.unquoted(value));
      } else if (!alternative.isBlank()) {
        addWord(VariableTrack.unquoted(alternative));
      }
    }
  }

  private void addEquation(String name, String value) {
    Field field = trace.fields().get(name);
    MapVariable map = trace.maps().get(name);
    if (field == null && map == null) {
      throw new IllegalArgumentException("no field or map \"%.128s\" in this run".formatted(name));
    }
    if (field != null) {
      addValue(field, value);
    }
    if (map != null && map.keyOfCode(trace.strings().codeOf(value)) != MapVariable.ABSENT) {
      entries.add(new MapEntry(map, map.keyOfCode(trace.strings().codeOf(value))));
    }
    if (alternatives.isEmpty()) {
      alternatives.add(_ -> false);
    }
  }

  private void addWord(String word) {
    if (trace.fields().get(word) instanceof Field field) {
      alternatives.add(message -> field.valueOf(message) != 0);
    } else if (trace.strings().codeOf(word) < 0) {
      throw new IllegalArgumentException(
          "no field or value \"%.128s\" in this run; try a kind, or FIELD = VALUE".formatted(word));
    } else {
      alternatives.add(_ -> false);
      trace.fields().values().stream()
          .filter(field -> field.type() == ValueType.STRING)
          .forEach(field -> addValue(field, word));
    }
  }

  private void addValue(Field field, String text) {
    long value =
        switch (field.type()) {
          case STRING -> trace.strings().codeOf(text);
          case BOOLEAN -> text.equalsIgnoreCase("true") ? 1 : 0;
          case INTEGER -> integer(field, text);
        };
    // An unset field reads as 0, and a message that lacks the field is not wanted.
    BitSet carriers = new BitSet();
    for (int entry = 0; entry < field.size(); entry++) {
      if (field.value(entry) == value) {
        carriers.set(field.message(entry));
      }
    }
    alternatives.add(carriers::get);
  }

  private static long integer(Field field, String text) {
    try {
      return Long.parseLong(text);
    } catch (NumberFormatException _) {
      throw new IllegalArgumentException(
          "the field %s is an integer, and \"%.128s\" is not".formatted(field.name(), text));
    }
  }

  /** Empty text chooses every message. */
  @Override
  public boolean test(int message) {
    return alternatives.isEmpty() || alternatives.stream().anyMatch(one -> one.test(message));
  }

  /** The map entries that the text names, to be drawn along the lanes. */
  List<VariableTrack> tracks() {
    return entries.stream().map(it -> VariableTrack.ofKey(trace, it.map, it.key)).toList();
  }

  /** The events that send or receive a chosen message, or change a map entry that is named. */
  EventSelection transaction() {
    Events events = trace.events();
    Messages messages = trace.messages();
    BitSet chosen = new BitSet();
    for (int message = 0; message < messages.count(); message++) {
      if (test(message)) {
        chosen.set(messages.sendEvent(message));
        if (messages.receiveEvent(message) != Messages.LOST) {
          chosen.set(messages.receiveEvent(message));
        }
      }
    }
    for (MapEntry entry : entries) {
      MapVariable map = entry.map;
      for (int slot = map.firstOfKey(entry.key); slot < map.firstOfKey(entry.key + 1); slot++) {
        int change = map.changeAt(slot);
        if (map.state(change) > 0) {
          chosen.set(events.event(map.process(change), map.state(change)));
        }
      }
    }
    if (chosen.isEmpty()) {
      throw new IllegalArgumentException("no message or map entry of this run matches that");
    }
    return new EventSelection("transaction", chosen);
  }
}
