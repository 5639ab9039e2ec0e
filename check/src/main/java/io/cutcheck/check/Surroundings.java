package io.cutcheck.check;

import io.cutcheck.trace.Events;
import io.cutcheck.trace.Trace;
import io.cutcheck.trace.ValueType;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** What went on around some operations of a history: who served them, and which faults struck. */
record Surroundings(Trace trace, EventDescriptions descriptions) {
  private static final Pattern FAULT =
      Pattern.compile(
          "(?i)(?<![a-z])(nemesis|fault|crash|restart|kill|pause|resume|partition|heal|isolate)(e?d|e?s)?(?![a-z])");
  private static final int MOST_FAULTS = 4;

  /** The event that sends the answer, or the answer itself if it receives nothing. */
  int serving(int answer) {
    return trace
        .messages()
        .receivedBy(answer)
        .map(trace.messages()::sendEvent)
        .findFirst()
        .orElse(answer);
  }

  /** As in {@code , served by "read" on follower}: the same words in every run of a system. */
  String sortsServing(IntStream answers) {
    List<String> sorts =
        answers
            .map(this::serving)
            .mapToObj(event -> descriptions.sortOf(event) + descriptions.onRole(event))
            .distinct()
            .sorted()
            .toList();
    return sorts.isEmpty() ? "" : ", served by " + String.join(" and ", sorts);
  }

  /** The last few events up to this one whose labels name a fault, the earliest first. */
  List<Integer> faultsUpTo(int last) {
    Events events = trace.events();
    Map<Long, Boolean> isFault = new HashMap<>();
    Comparator<Integer> inTime =
        Comparator.<Integer>comparingLong(
                event ->
                    trace.timestamps().floorAt(events.processOf(event), events.numberOf(event)))
            .thenComparingInt(event -> trace.ranks()[event]);
    List<Integer> latest = new ArrayList<>();
    for (int event = 0; event < events.count(); event++) {
      long label = trace.labels().codeOf(event);
      if (isFault.computeIfAbsent(label, it -> FAULT.matcher(trace.strings().get(it)).find())
          && inTime.compare(event, last) < 0) {
        latest.add(event);
        latest.sort(inTime);
        latest.subList(0, Math.max(0, latest.size() - MOST_FAULTS)).clear();
      }
    }
    return latest;
  }

  /** A sentence, unless there are none. */
  List<String> inWords(List<Integer> faults) {
    List<String> each =
        faults.stream()
            .map(
                it ->
                    "%s (%s)"
                        .formatted(
                            Reason.spell(trace, trace.labels().codeOf(it), ValueType.STRING),
                            Reason.Place.of(trace, it).inWords()))
            .toList();
    return each.isEmpty()
        ? List.of()
        : List.of(
            "The last %s before it: %s."
                .formatted(each.size() == 1 ? "fault" : "faults", String.join(", ", each)));
  }

  Reason.DescribedEvent described(int event) {
    return new Reason.DescribedEvent(Reason.Place.of(trace, event), descriptions.ofEvent(event));
  }
}
