package io.cutcheck.view.diagram;

import io.cutcheck.check.Reason;
import io.cutcheck.trace.Events;
import io.cutcheck.trace.Field;
import io.cutcheck.trace.Messages;
import io.cutcheck.trace.Trace;
import io.cutcheck.view.text.Truncation;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Selects the messages that a window draws. If there are too many, those that decide the verdict
 * are kept first, then those between two lanes.
 */
final class MessageSelector {
  private static final int MOST = 1500;
  private static final int MOST_IN_FLIGHT = 40;
  private static final int MOST_FOLDED_AN_EVENT = 2;
  private static final int MOST_FIELDS = 6;
  private static final int LONGEST_FIELDS = 120;

  private final Trace trace;
  private final Events events;
  private final Messages messages;
  private final int[] cut;
  private final DiagramFocus focus;
  private final TimeAxis columns;
  private final EventSelection selection;
  private final BitSet open = new BitSet();

  MessageSelector(
      Trace trace,
      int[] cut,
      DiagramFocus focus,
      TimeAxis columns,
      List<Integer> lanes,
      EventSelection selection) {
    this.selection = selection;
    this.trace = trace;
    this.events = trace.events();
    this.messages = trace.messages();
    this.cut = cut;
    this.focus = focus;
    this.columns = columns;
    lanes.forEach(open::set);
  }

  int inFlight() {
    return (int) flying().count();
  }

  /**
   * @param filter the only messages to draw, besides the deciding ones
   * @param followed the messages of the transaction, where only its events are shown
   */
  List<DiagramWindow.Arrow> between(int from, int to, IntPredicate filter, IntPredicate followed) {
    Set<Integer> chosen = new LinkedHashSet<>();
    focus.messages().keySet().stream()
        .filter(message -> selection.has(messages.sendEvent(message)))
        .forEach(chosen::add);
    IntPredicate joinsLanes = message -> openEnds(message) == 2;
    int[] shown = open.stream().flatMap(process -> eventsOf(process, from, to)).toArray();
    if (!selection.isAll()) {
      boolean isTransaction = selection.scope().equals("transaction");
      IntStream.of(shown)
          .flatMap(this::messagesOf)
          .filter(filter)
          .filter(isTransaction ? followed : joinsLanes.and(this::joinsShownEvents))
          .distinct()
          .limit(room(chosen))
          .forEach(chosen::add);
      return arrows(chosen);
    }
    flying().filter(joinsLanes).filter(filter).limit(MOST_IN_FLIGHT).forEach(chosen::add);
    for (int event : shown) {
      messagesOf(event).filter(joinsLanes).filter(filter).limit(room(chosen)).forEach(chosen::add);
    }
    for (int event : shown) {
      long most = Math.min(MOST_FOLDED_AN_EVENT, room(chosen));
      messagesOf(event).filter(joinsLanes.negate()).filter(filter).limit(most).forEach(chosen::add);
    }
    return arrows(chosen);
  }

  private boolean joinsShownEvents(int message) {
    int receive = messages.receiveEvent(message);
    return receive != Messages.LOST
        && selection.has(receive)
        && selection.has(messages.sendEvent(message));
  }

  private static long room(Set<Integer> chosen) {
    return Math.max(0, MOST - chosen.size());
  }

  private IntStream eventsOf(int process, int from, int to) {
    return selection.between(
        events, process, columns.stateBefore(process, from), columns.stateBefore(process, to));
  }

  private IntStream messagesOf(int event) {
    return IntStream.concat(
        IntStream.range(messages.firstReceipt(event), messages.firstReceipt(event + 1))
            .map(messages::received),
        IntStream.range(messages.firstSent(event), messages.firstSent(event + 1)));
  }

  private IntStream flying() {
    return IntStream.range(0, messages.count()).filter(this::isInFlight);
  }

  private boolean isInFlight(int message) {
    int receive = messages.receiveEvent(message);
    return events.isIn(messages.sendEvent(message), cut)
        && (receive == Messages.LOST || !events.isIn(receive, cut));
  }

  private int openEnds(int message) {
    return (open.get(events.processOf(messages.sendEvent(message))) ? 1 : 0)
        + (open.get(messages.destination(message)) ? 1 : 0);
  }

  /**
   * With a second arrow, first in line for a label, for each message that the culprit gets again.
   */
  private List<DiagramWindow.Arrow> arrows(Set<Integer> chosen) {
    Stream<DiagramWindow.Arrow> duplicates =
        IntStream.of(messages.redeliveredBy(focus.culprit()))
            .filter(
                message ->
                    selection.has(messages.sendEvent(message)) && selection.has(focus.culprit()))
            .mapToObj(message -> arrow(message, focus.culprit(), "duplicate delivery"));
    return Stream.concat(
            duplicates,
            chosen.stream()
                .map(it -> arrow(it, messages.receiveEvent(it), focus.messages().get(it))))
        .toList();
  }

  private DiagramWindow.Arrow arrow(int message, int receive, String deciding) {
    int send = messages.sendEvent(message);
    return new DiagramWindow.Arrow(
        trace.processNames().get(events.processOf(send)),
        trace.processNames().get(messages.destination(message)),
        columns.of(send),
        receive == Messages.LOST ? null : columns.of(receive),
        isInFlight(message),
        deciding,
        fields(message));
  }

  private String fields(int message) {
    List<String> spelled = new ArrayList<>();
    for (Field field : trace.fields().values()) {
      long value = field.valueOf(message);
      if (value != 0) {
        spelled.add(field.name() + " = " + Reason.spell(trace, value, field.type()));
      }
      if (spelled.size() == MOST_FIELDS) {
        break;
      }
    }
    return Truncation.truncate(String.join(", ", spelled), LONGEST_FIELDS);
  }
}
