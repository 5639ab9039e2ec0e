package io.cutcheck.trace;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.trace.files.RunFiles;
import io.cutcheck.trace.reader.RunReader;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;

/** Everything that a trace says, as sorted sentences, for comparing. Checks its invariants too. */
final class TraceFacts {
  private TraceFacts() {}

  /** The facts and every number that the reader gave out, or the problems. */
  static List<?> whenReadIn(RunSource run, int groups) throws IOException {
    return whenReadIn(run, groups, Limits.DEFAULT);
  }

  static List<?> whenReadIn(RunSource run, int groups, Limits limits) throws IOException {
    try (var files = RunFiles.open(run, limits)) {
      return withNumbering(new RunReader(files, limits).read(Math.min(groups, 2), groups));
    } catch (RejectedRun rejected) {
      return rejected.problems();
    }
  }

  static List<String> withNumbering(Trace trace) {
    List<String> facts = of(trace);
    for (int code = 0; code < trace.strings().size(); code++) {
      facts.add(trace.strings().get(code));
    }
    for (MapVariable map : trace.maps().values()) {
      for (int key = 0; key < map.keyCount(); key++) {
        facts.add(map.keyText(key));
      }
      for (int change = 0; change < map.changeCount(); change++) {
        facts.add("key " + map.key(change));
      }
    }
    Timestamps ts = trace.timestamps();
    for (int event = 0; event < trace.events().count(); event++) {
      facts.add(
          "ts " + ts.floorAt(trace.events().processOf(event), trace.events().numberOf(event)));
    }
    facts.add(ts.firstBeyond64Bits() + " " + ts.firstFractional() + " " + ts.firstIncomparable());
    facts.add(trace.memoryBytes() + " bytes");
    facts.addAll(trace.warnings());
    return facts;
  }

  static List<String> of(Trace trace) {
    var facts = new ArrayList<String>();
    Events events = trace.events();
    Messages messages = trace.messages();
    for (int event = 0; event < events.count(); event++) {
      facts.add(name(trace, event) + " on line " + trace.lineOf(event));
      long label = trace.labels().codeOf(event);
      facts.add(name(trace, event) + " has label " + value(trace, ValueType.STRING, label));
      if (trace.timestamps().has(event) && trace.timestamps().firstIncomparable() < 0) {
        facts.add(name(trace, event) + " has ts " + timestamp(trace.timestamps(), event));
      }
      for (int slot = messages.firstReceipt(event);
          slot < messages.firstReceipt(event + 1);
          slot++) {
        assertThat(messages.receiveEvent(messages.received(slot))).isEqualTo(event);
        facts.add(
            name(trace, event)
                + " receipt "
                + (slot - messages.firstReceipt(event))
                + " is message "
                + messages.received(slot));
      }
      for (int message = messages.firstSent(event);
          message < messages.firstSent(event + 1);
          message++) {
        assertThat(messages.sendEvent(message)).isEqualTo(event);
        facts.add(
            name(trace, event)
                + " sends message "
                + message
                + " to "
                + trace.processNames().get(messages.destination(message))
                + (messages.receiveEvent(message) == Messages.LOST ? ", lost" : ""));
      }
    }
    var duplicates = new TreeMap<Integer, List<Integer>>();
    for (int event = 0; event < trace.events().count(); event++) {
      for (int message : messages.redeliveredBy(event)) {
        duplicates.computeIfAbsent(message, _ -> new ArrayList<>()).add(event);
      }
    }
    for (int message = 0; message < messages.count(); message++) {
      int deliveries = messages.receiveEvent(message) == Messages.LOST ? 0 : 1;
      for (int event : duplicates.getOrDefault(message, List.of())) {
        facts.add(name(trace, event) + " receives message " + message + " again");
        deliveries++;
      }
      assertThat(messages.deliveries(message)).isEqualTo(deliveries);
    }
    trace.maps().values().forEach(map -> addChanges(trace, map, facts));
    for (Variable variable : trace.variables().values()) {
      for (int process = 0; process < events.processCount(); process++) {
        for (int i = variable.first(process); i < variable.first(process + 1); i++) {
          facts.add(
              trace.processNames().get(process)
                  + "#"
                  + variable.state(i)
                  + " sets "
                  + variable.name()
                  + " = "
                  + value(trace, variable.type(), variable.value(i)));
        }
      }
    }
    for (Field field : trace.fields().values()) {
      for (int i = 0; i < field.size(); i++) {
        facts.add(
            "message "
                + field.message(i)
                + " has "
                + field.name()
                + " = "
                + value(trace, field.type(), field.valueOf(field.message(i))));
      }
    }
    for (int rank = 0; rank < events.count(); rank++) {
      facts.add(name(trace, trace.eventAt(rank)) + " has rank " + rank);
    }
    facts.add("processes " + trace.processNames() + (trace.sealed() ? " sealed" : ""));
    facts.sort(null);
    return facts;
  }

  private static void addChanges(Trace trace, MapVariable map, List<String> facts) {
    for (int process = 0; process < trace.events().processCount(); process++) {
      String subject = trace.processNames().get(process) + "#%s sets %s";
      for (int change = map.first(process); change < map.first(process + 1); change++) {
        int key = map.key(change);
        assertThat(map.process(change)).isEqualTo(process);
        assertThat(map.keyOfCode(map.keyCode(key))).isEqualTo(key);
        assertThat(map.changeIn(process, map.state(change), key)).isEqualTo(change);
        assertThat(map.changeIn(process, map.state(change) - 1, key)).isLessThan(change);
        facts.add(
            subject.formatted(map.state(change), map.name())
                + "["
                + map.keyText(key)
                + "] = "
                + (map.isRemoval(change) ? null : value(trace, map.type(), map.value(change))));
      }
      Variable sizes = map.sizes();
      for (int i = sizes.first(process); i < sizes.first(process + 1); i++) {
        facts.add(
            subject.formatted(sizes.state(i), map.name()) + " to " + sizes.value(i) + " keys");
      }
    }
  }

  private static String timestamp(Timestamps timestamps, int event) {
    BigDecimal exact = timestamps.exact(event);
    assertThat(BigDecimal.valueOf(timestamps.floorOf(event)))
        .isEqualByComparingTo(
            exact
                .setScale(0, RoundingMode.FLOOR)
                .max(BigDecimal.valueOf(Long.MIN_VALUE))
                .min(BigDecimal.valueOf(Long.MAX_VALUE)));
    return timestamp(exact);
  }

  static String timestamp(BigDecimal exact) {
    return exact.stripTrailingZeros().toString();
  }

  private static String name(Trace trace, int event) {
    return trace.processNames().get(trace.events().processOf(event))
        + "#"
        + trace.events().numberOf(event);
  }

  private static String value(Trace trace, ValueType type, long value) {
    return switch (type) {
      case INTEGER -> Long.toString(value);
      case BOOLEAN -> List.of("false", "true").get((int) value);
      case STRING -> {
        assertThat(trace.strings().codeOf(trace.strings().get(value))).isEqualTo(value);
        yield "'" + trace.strings().get(value) + "'";
      }
    };
  }
}
