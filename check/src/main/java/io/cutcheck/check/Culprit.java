package io.cutcheck.check;

import io.cutcheck.check.DecidingFacts.StateRead;
import io.cutcheck.trace.Messages;
import io.cutcheck.trace.Trace;
import java.math.BigInteger;
import java.util.List;
import java.util.Optional;
import java.util.function.IntUnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The event that a reason leads with, and what it does to the deciding facts. */
record Culprit(Trace trace, DecidingFacts facts, EventDescriptions descriptions, int event) {
  private static final int MOST_CHANGES = 4;
  private static final Pattern INTEGER = Pattern.compile("-?[0-9]+");

  /** As in {@code g1.jsonl:8, where "topup" on g1 changes credit from 1 to 6 (+5).} */
  String inWords() {
    List<String> changes = changes().map(this::change).distinct().toList();
    List<String> acts =
        Stream.concat(
                Stream.of(changes)
                    .filter(_ -> !changes.isEmpty())
                    .map(all -> "changes " + AggregateSummary.inWords(all, all.size())),
                messageActs())
            .limit(MOST_CHANGES)
            .toList();
    return "%s, where %s on %s %s.%s"
        .formatted(
            Reason.Place.of(trace, event).inWords(),
            descriptions.labelOf(event).orElse("an event"),
            trace.processNames().get(process()),
            acts.isEmpty() ? "happens" : String.join(", and ", acts),
            duplicate().map(this::redelivery).orElse(""));
  }

  private Stream<ValueHistory> changes() {
    return facts
        .variableReads()
        .map(StateRead::history)
        .filter(history -> history.process() == process() && history.since(number()) == number());
  }

  private String change(ValueHistory history) {
    String from = history.valueAt(number() - 1);
    String to = history.valueAt(number());
    String words = history.form() + " from " + from + " to " + to;
    if (!INTEGER.matcher(from).matches() || !INTEGER.matcher(to).matches()) {
      return words;
    }
    BigInteger change = new BigInteger(to).subtract(new BigInteger(from));
    return words + (change.signum() < 0 ? " (" : " (+") + change + ")";
  }

  private Stream<String> messageActs() {
    return Stream.concat(
        decidingMessages(trace.messages()::receiveEvent)
            .mapToObj(it -> "receives " + descriptions.ofMessage(it)),
        decidingMessages(trace.messages()::sendEvent)
            .mapToObj(it -> "sends " + descriptions.ofMessage(it)));
  }

  private IntStream decidingMessages(IntUnaryOperator end) {
    return facts.fields.keySet().stream()
        .mapToInt(it -> it)
        .filter(it -> end.applyAsInt(it) == event);
  }

  private Optional<Integer> duplicate() {
    return IntStream.of(trace.messages().redeliveredBy(event)).boxed().findFirst();
  }

  private String redelivery(int message) {
    return " That is a duplicate delivery of %s, which was first received at %s."
        .formatted(
            descriptions.ofMessage(message),
            Reason.Place.of(trace, trace.messages().receiveEvent(message)).inWords());
  }

  /**
   * The same in words that fit every run with this bug, as in {@code duplicate "topup" changing
   * credit on gateway}. An event without a label goes by the kind of message that it receives.
   */
  String key() {
    Messages messages = trace.messages();
    Stream<String> sent =
        decidingMessages(messages::sendEvent)
            .mapToObj(descriptions::kindOf)
            .flatMap(Optional::stream);
    return (duplicate().isPresent() ? "duplicate " : "")
        + descriptions.sortOf(event)
        + listed(" sending ", sent)
        + listed(" changing ", changes().map(ValueHistory::name))
        + descriptions.onRole(event);
  }

  private static String listed(String verb, Stream<String> names) {
    List<String> all = names.distinct().sorted().toList();
    String some = String.join(", ", all.subList(0, Math.min(MOST_CHANGES, all.size())));
    return all.isEmpty() ? "" : verb + some + CauseKeys.rest(all, MOST_CHANGES);
  }

  private int process() {
    return trace.events().processOf(event);
  }

  private int number() {
    return trace.events().numberOf(event);
  }
}
