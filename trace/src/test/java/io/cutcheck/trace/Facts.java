package io.cutcheck.trace;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;

/** Everything that a trace says, as sorted sentences, for comparing. Checks its invariants too. */
final class Facts {
  private Facts() {}

  static List<String> of(Trace trace) {
    var facts = new ArrayList<String>();
    Events events = trace.events();
    Messages messages = trace.messages();
    for (int event = 0; event < events.count(); event++) {
      facts.add(name(trace, event) + " on line " + trace.lineOf(event));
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
