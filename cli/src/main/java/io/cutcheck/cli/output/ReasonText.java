package io.cutcheck.cli.output;

import io.cutcheck.check.Reason;
import io.cutcheck.check.Reason.Place;
import io.cutcheck.cli.TextFormat;
import io.cutcheck.query.Outcome;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** A failure's reason for the terminal: its sentences, then each fact with its file and line. */
final class ReasonText {
  private record PlacedFact(String text, Place place) {}

  private ReasonText() {}

  static List<String> of(Reason reason, Outcome.Witness witness, LogExcerpts excerpts) {
    List<String> lines = new ArrayList<>(reason.sentences());
    List<PlacedFact> facts = facts(reason);
    int width = facts.stream().mapToInt(fact -> fact.text().length()).max().orElse(0);
    Set<Place> quoted = new HashSet<>();
    for (PlacedFact fact : facts) {
      Place place = fact.place();
      String excerpt =
          place.event() > 0 && quoted.add(place)
              ? excerpts.of(witness.processes().indexOf(place.process()), place.event())
              : "";
      lines.add(
          ("  " + TextFormat.padded(fact.text(), width) + "  " + place.inWords() + "  " + excerpt)
              .stripTrailing());
    }
    return lines;
  }

  private static List<PlacedFact> facts(Reason reason) {
    List<PlacedFact> facts = new ArrayList<>();
    for (Reason.Binding binding : reason.bindings()) {
      if (binding.kind().equals("state")) {
        facts.add(
            new PlacedFact(
                binding.name() + " = " + binding.value(), binding.place().orElseThrow()));
      }
    }
    for (Reason.Value value : reason.values()) {
      String state = value.state().isPresent() ? " #" + value.state().getAsInt() : "";
      facts.add(
          new PlacedFact(
              value.since().process() + state + ": " + value.variable() + " = " + value.value(),
              value.since()));
    }
    for (Reason.Message message : reason.messages()) {
      String route = message.sent().process() + " -> " + message.to();
      String fields = message.fields().isEmpty() ? "" : ": " + message.fields();
      facts.add(new PlacedFact(route + (message.lost() ? " (lost)" : "") + fields, message.sent()));
      message.received().ifPresent(place -> facts.add(new PlacedFact("  received", place)));
    }
    reason
        .culprit()
        .filter(it -> reason.values().stream().noneMatch(value -> value.since().equals(it.place())))
        .filter(it -> reason.messages().stream().noneMatch(sent -> sent.sent().equals(it.place())))
        .map(it -> new PlacedFact(it.place().process() + ": " + it.description(), it.place()))
        .ifPresent(facts::addFirst);
    for (Reason.DescribedEvent event : reason.leadUp()) {
      facts.add(
          new PlacedFact(
              "on the way, " + event.place().process() + ": " + event.description(),
              event.place()));
    }
    return facts;
  }
}
