package io.cutcheck.check;

import io.cutcheck.detect.graph.Anomaly;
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
 * Tells why a key is not linearizable: which read saw what, after which write. Its key names the
 * kind of anomaly and the sorts of event that served its answers, which tell a stale read from a
 * lost write, whatever keys they hit.
 */
record AnomalyReason(Trace trace, Question question, Anomaly anomaly) {
  private static final int MOST_OPERATIONS = 8;

  Reason about(GraphNode key) {
    List<Anomaly.Access> all = anomaly.operations();
    List<Anomaly.Access> shown = all.subList(0, Math.min(all.size(), MOST_OPERATIONS));
    List<String> sentences =
        new ArrayList<>(
            List.of("The key %s is not linearizable: %s.".formatted(key.inWords(), summary())));
    sentences.addAll(story(shown));
    if (shown.size() < all.size()) {
      sentences.add(
          "It goes on like that for %d more operations.".formatted(all.size() - shown.size()));
    }
    Surroundings around = new Surroundings(trace, new EventDescriptions(trace));
    Optional<Integer> last =
        shown.stream()
            .flatMap(it -> Stream.of(it.call(), it.answer()))
            .filter(event -> event >= 0)
            .max(Comparator.comparingInt(event -> trace.ranks()[event]));
    List<Integer> faults = last.map(around::faultsUpTo).orElse(List.of());
    sentences.addAll(around.inWords(faults));
    if (anomaly.kind() == Anomaly.Kind.OUT_OF_ORDER) {
      sentences.add(closing());
    }
    List<Reason.Binding> bindings =
        new ArrayList<>(List.of(new Reason.Binding("key", "key", key.inWords(), Optional.empty())));
    for (int at = 0; at < shown.size(); at++) {
      Anomaly.Access operation = shown.get(at);
      boolean isAnswer =
          anomaly.kind() == Anomaly.Kind.OUT_OF_ORDER ? at % 2 == 0 : operation.answer() >= 0;
      int event = isAnswer ? operation.answer() : operation.call();
      if (event >= 0) {
        bindings.add(
            new Reason.Binding(
                isAnswer ? "answer" : "call",
                "state",
                isAnswer ? "the key holds " + operation.found() : describe(operation),
                Optional.of(Reason.Place.of(trace, event))));
      }
    }
    return new Reason(
        CauseKeys.whole(
            "not linearizable: "
                + summary()
                + around.sortsServing(
                    shown.stream().mapToInt(Anomaly.Access::answer).filter(it -> it >= 0))),
        sentences,
        last.map(around::described),
        bindings.stream().distinct().toList(),
        List.of(),
        List.of(),
        faults.stream().map(around::described).toList());
  }

  private String summary() {
    return switch (anomaly.kind()) {
      case NEVER_STORED -> "a value is found that nothing stores";
      case LOST_UPDATE -> "two swaps both replace one value";
      case LOOP_OF_SWAPS -> "swaps find each other's values";
      case OUT_OF_ORDER -> "its values are seen out of order";
    };
  }

  private List<String> story(List<Anomaly.Access> shown) {
    if (anomaly.kind() != Anomaly.Kind.OUT_OF_ORDER) {
      return shown.stream()
          .map(
              it ->
                  it.answer() >= 0
                      ? "At %s, %s is answered.".formatted(placeOf(it.answer()), describe(it))
                      : "At %s, %s is called, and later reads show that it took effect."
                          .formatted(placeOf(it.call()), describe(it)))
          .toList();
    }
    String order = question.query().modality() == Modality.POSSIBLY ? "can come" : "comes";
    // In time, the pair with the earliest answer is the start of the story.
    return IntStream.range(0, shown.size() / 2)
        .boxed()
        .sorted(Comparator.comparingInt(pair -> trace.ranks()[shown.get(2 * pair).answer()]))
        .map(
            pair ->
                "The answer that the key holds %s (%s) %s before the call of %s (%s)."
                    .formatted(
                        shown.get(2 * pair).found(),
                        placeOf(shown.get(2 * pair).answer()),
                        order,
                        describe(shown.get(2 * pair + 1)),
                        placeOf(shown.get(2 * pair + 1).call())))
        .toList();
  }

  private String closing() {
    String clocks =
        question.skew().isBounded() ? " and a clock skew of at most " + question.skew() : "";
    return question.query().modality() == Modality.POSSIBLY
        ? "The messages%s allow a schedule like that, and no order of the operations explains it."
            .formatted(clocks)
        : "By the messages%s, every schedule is like that, and no order of the operations explains it."
            .formatted(clocks);
  }

  private static String describe(Anomaly.Access operation) {
    return operation.stored().isEmpty()
        ? "a read that finds " + operation.found()
        : operation.found().isEmpty()
            ? "the write of " + operation.stored()
            : "the swap from %s to %s".formatted(operation.found(), operation.stored());
  }

  private String placeOf(int event) {
    return event < 0 ? "the start" : Reason.Place.of(trace, event).inWords();
  }
}
