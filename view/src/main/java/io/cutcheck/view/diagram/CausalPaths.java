package io.cutcheck.view.diagram;

import io.cutcheck.check.ValueHistory;
import io.cutcheck.trace.Events;
import io.cutcheck.trace.Messages;
import io.cutcheck.trace.Trace;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Selects the few events that explain a verdict: those that its reason names, the messages that
 * triggered them, the paths back to where the deciding processes last had a process in common, what
 * became of the deciding messages, and the events that change the deciding values. The whole causal
 * past would not do, since after a few hops it is most of the run.
 */
final class CausalPaths {
  /** Nothing is added beyond this, which is about what one screen holds. */
  private static final int MOST_EVENTS = 40;

  private static final int LONGEST_TRIGGER_CHAIN = 3;
  private static final int MOST_HOPS = 3;
  private static final int MOST_JOINED = 4;
  private static final int LOOK_BACK_EVENTS = 200;
  private static final int MOST_IN_BETWEEN = 3;
  private static final int MOST_CHANGES = 8;
  private static final int MOST_FORWARDS = 4;

  /** How a search backwards reached a process: by this send, received on the way to the start. */
  private record Step(int event, int receive, Step next, int hops, int distance) {}

  private final Trace trace;
  private final Events events;
  private final Messages messages;
  private final int[] cut;
  private final DiagramFocus focus;
  private final BitSet chosen = new BitSet();

  /** The last named event of each deciding process. */
  private final Map<Integer, Integer> ends = new LinkedHashMap<>();

  private CausalPaths(Trace trace, int[] cut, DiagramFocus focus) {
    this.cut = cut;
    this.trace = trace;
    this.events = trace.events();
    this.messages = trace.messages();
    this.focus = focus;
  }

  static EventSelection of(Trace trace, int[] cut, DiagramFocus focus) {
    return focus.events().isEmpty()
        ? EventSelection.ALL
        : new EventSelection("causes", new CausalPaths(trace, cut, focus).select());
  }

  private BitSet select() {
    focus.events().forEach(chosen::set);
    focus.leadUp().forEach(chosen::set);
    focus.events().forEach(event -> ends.merge(events.processOf(event), event, Math::max));
    focus.leadUp().forEach(this::addDeliveries);
    if (ends.size() <= MOST_JOINED) {
      focus.events().forEach(event -> addTriggers(event, LONGEST_TRIGGER_CHAIN));
      focus.leadUp().forEach(event -> addTriggers(event, 1));
      List<Integer> last = List.copyOf(ends.values());
      for (int at = 1; at < last.size(); at++) {
        addCommonSource(last.get(at - 1), last.get(at));
      }
      focus.messages().keySet().forEach(message -> addFate(message, MOST_FORWARDS));
      addUnusualEventsInBetween();
    }
    focus.deciding().forEach(this::addChanges);
    focus.endings().forEach(chosen::set);
    return chosen;
  }

  /**
   * The events up to the cut that change a process's deciding values. Of a value that changes
   * often, as a counter does, only the latest of those that lie among the events already chosen.
   */
  private void addChanges(int process) {
    int first = events.first(process);
    int earliest = chosen.nextSetBit(first) < 0 ? cut[process] : chosen.nextSetBit(first) - first;
    for (VariableTrack track : focus.decidingTracks(process)) {
      ValueHistory history = track.histories().apply(process);
      boolean few = history.changesBetween(0, cut[process]).skip(MOST_CHANGES).findAny().isEmpty();
      history
          .changesBetween(few ? 0 : earliest, cut[process])
          .limit(MOST_CHANGES)
          .forEach(number -> chosen.set(events.event(process, number)));
    }
  }

  /** Follows a message for as long as it is just passed on, to the event at which it stops. */
  private void addFate(int message, int forwards) {
    int receive = messages.receiveEvent(message);
    if (receive != Messages.LOST && hasRoom()) {
      chosen.set(receive);
      if (forwards > 0 && messages.firstSent(receive + 1) - messages.firstSent(receive) == 1) {
        addFate(messages.firstSent(receive), forwards - 1);
      }
    }
  }

  private boolean hasRoom() {
    return chosen.cardinality() < MOST_EVENTS;
  }

  /**
   * The receives by which an event reaches a deciding process in time to matter. If it sends only
   * one message, that is followed anyway: the last step on the way may be a silent drop.
   */
  private void addDeliveries(int event) {
    if (messages.firstSent(event + 1) - messages.firstSent(event) == 1) {
      addFate(messages.firstSent(event), 0);
    }
    for (int sent = messages.firstSent(event); sent < messages.firstSent(event + 1); sent++) {
      int receive = messages.receiveEvent(sent);
      if (receive != Messages.LOST
          && receive <= ends.getOrDefault(messages.destination(sent), -1)
          && hasRoom()) {
        chosen.set(receive);
      }
    }
  }

  /** Follows received messages backwards, up to an event that received none, such as a timeout. */
  private void addTriggers(int event, int hops) {
    for (int slot = messages.firstReceipt(event);
        hops > 0 && slot < messages.firstReceipt(event + 1) && hasRoom();
        slot++) {
      int send = messages.sendEvent(messages.received(slot));
      chosen.set(send);
      addTriggers(send, hops - 1);
    }
  }

  /** Adds the paths to both events from the nearest process that is in the past of both. */
  private void addCommonSource(int one, int other) {
    Map<Integer, Step> left = searchBackFrom(one);
    Map<Integer, Step> right = searchBackFrom(other);
    left.keySet().stream()
        .filter(right::containsKey)
        .min(
            Comparator.<Integer>comparingInt(it -> left.get(it).hops + right.get(it).hops)
                .thenComparingInt(it -> left.get(it).distance + right.get(it).distance))
        .filter(_ -> hasRoom())
        .ifPresent(
            process -> {
              addPath(left.get(process));
              addPath(right.get(process));
            });
  }

  /** Breadth first by messages, so each process is reached in the fewest hops, by a late send. */
  private Map<Integer, Step> searchBackFrom(int start) {
    Map<Integer, Step> reached = new LinkedHashMap<>();
    List<Step> queue = new ArrayList<>(List.of(new Step(start, start, null, 0, 0)));
    reached.put(events.processOf(start), queue.getFirst());
    for (int at = 0; at < queue.size() && queue.get(at).hops < MOST_HOPS; at++) {
      Step step = queue.get(at);
      int earliest =
          Math.max(events.first(events.processOf(step.event)), step.event - LOOK_BACK_EVENTS);
      for (int event = step.event; event >= earliest; event--) {
        for (int slot = messages.firstReceipt(event);
            slot < messages.firstReceipt(event + 1);
            slot++) {
          int send = messages.sendEvent(messages.received(slot));
          if (!reached.containsKey(events.processOf(send))) {
            queue.add(
                new Step(send, event, step, step.hops + 1, step.distance + step.event - event));
            reached.put(events.processOf(send), queue.getLast());
          }
        }
      }
    }
    return reached;
  }

  private void addPath(Step from) {
    for (Step step = from; step != null; step = step.next) {
      chosen.set(step.event);
      chosen.set(step.receive);
    }
  }

  /** Between two chosen events of a process, those with a label that is rare there: a crash. */
  private void addUnusualEventsInBetween() {
    int[] path = chosen.stream().toArray();
    Map<Integer, Map<Long, Long>> labelCounts = new HashMap<>();
    for (int at = 1; at < path.length && hasRoom(); at++) {
      int process = events.processOf(path[at]);
      if (events.processOf(path[at - 1]) == process) {
        Map<Long, Long> counts = labelCounts.computeIfAbsent(process, this::countLabels);
        long rare = Math.max(1, events.countOf(process) / 100);
        IntStream.range(path[at - 1] + 1, path[at])
            .filter(event -> trace.labels().codeOf(event) != 0)
            .filter(event -> counts.get(trace.labels().codeOf(event)) <= rare)
            .boxed()
            .sorted(Comparator.comparing(event -> counts.get(trace.labels().codeOf(event))))
            .limit(MOST_IN_BETWEEN)
            .forEach(chosen::set);
      }
    }
  }

  private Map<Long, Long> countLabels(int process) {
    return IntStream.range(events.first(process), events.first(process + 1))
        .mapToObj(trace.labels()::codeOf)
        .collect(Collectors.groupingBy(code -> code, Collectors.counting()));
  }
}
