package io.cutcheck.check;

import io.cutcheck.detect.history.DeadEnd;
import io.cutcheck.query.GraphNode;
import io.cutcheck.query.Modality;
import io.cutcheck.query.Question;
import io.cutcheck.trace.Trace;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Tells why no order of a key's operations works: how far one gets, and which operation can't
 * follow. Its key names that operation and the sort of event that served it, whatever key it hit.
 */
record DeadEndReason(Trace trace, Question question, DeadEnd deadEnd) {
  Reason about(GraphNode key) {
    Surroundings around = new Surroundings(trace, new EventDescriptions(trace));
    DeadEnd.Taken blocked = deadEnd.blocked();
    String summary = "no order allows a " + blocked.name();
    List<String> sentences = new ArrayList<>();
    sentences.add(
        "The key %s is not linearizable: no order allows %s."
            .formatted(key.inWords(), describe(blocked, around)));
    if (deadEnd.length() == DeadEnd.NO_ORDER) {
      sentences.add(
          "Nothing that is under way by then can leave the key in a state that allows it.");
    } else {
      sentences.add(opening());
      deadEnd.last().forEach(it -> sentences.add("  " + describe(it, around)));
      sentences.add(
          "Then the key holds %s, and %s can't follow.".formatted(deadEnd.held(), blocked.text()));
    }
    List<Integer> faults = around.faultsUpTo(blocked.answer());
    sentences.addAll(around.inWords(faults));
    sentences.add(closing());
    List<Reason.Binding> bindings =
        new ArrayList<>(List.of(new Reason.Binding("key", "key", key.inWords(), Optional.empty())));
    List<DeadEnd.Taken> shown =
        Stream.concat(Stream.of(blocked), deadEnd.last().reversed().stream()).toList();
    for (DeadEnd.Taken operation : shown) {
      bind("answer", operation.answer(), operation, bindings);
      bind("call", operation.call(), operation, bindings);
    }
    IntStream servers =
        shown.stream()
            .mapToInt(DeadEnd.Taken::answer)
            .filter(it -> it >= 0 && around.serving(it) != it)
            .map(around::serving);
    return new Reason(
        CauseKeys.whole(
            "not linearizable: " + summary + around.sortsServing(IntStream.of(blocked.answer()))),
        sentences,
        Optional.of(around.described(blocked.answer())),
        bindings,
        List.of(),
        List.of(),
        Stream.concat(faults.stream(), servers.boxed())
            .distinct()
            .sorted(Comparator.comparingInt(it -> trace.ranks()[it]))
            .map(around::described)
            .toList());
  }

  private void bind(String name, int event, DeadEnd.Taken operation, List<Reason.Binding> into) {
    if (event >= 0) {
      into.add(
          new Reason.Binding(
              name, "state", operation.text(), Optional.of(Reason.Place.of(trace, event))));
    }
  }

  private String opening() {
    String among = deadEnd.isOfSomeItems() ? ", of the few items that fail by themselves," : "";
    return deadEnd.length() == 0
        ? "No other operation has to come before it."
        : "An order that holds out as long as any has%s %d operation%s, and ends with:"
            .formatted(among, deadEnd.length(), deadEnd.length() == 1 ? "" : "s");
  }

  private String closing() {
    String clocks =
        question.skew().isBounded() ? " and a clock skew of at most " + question.skew() : "";
    return question.query().modality() == Modality.POSSIBLY
        ? "The messages%s allow a schedule in which no other order works either.".formatted(clocks)
        : "No other order that the messages%s allow works either.".formatted(clocks);
  }

  private String describe(DeadEnd.Taken operation, Surroundings around) {
    int answer = operation.answer();
    String served =
        answer < 0 || around.serving(answer) == answer
            ? ""
            : ", served at " + placeOf(around.serving(answer));
    return "%s, called at %s%s and %s"
        .formatted(
            operation.text(),
            placeOf(operation.call()),
            served,
            answer < 0 ? "never answered" : "answered at " + placeOf(answer));
  }

  private String placeOf(int event) {
    return event < 0 ? "the start" : Reason.Place.of(trace, event).inWords();
  }
}
