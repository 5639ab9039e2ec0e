package io.cutcheck.check;

import io.cutcheck.check.DecidingFacts.StateRead;
import io.cutcheck.check.EventDescriptions.EventSort;
import io.cutcheck.trace.Trace;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.ToIntFunction;
import java.util.stream.Stream;

/**
 * Names a failure's cause so that the runs with one bug get one name: the sort of event on the way
 * that is rarest in the run, or if none is rare, what the query read and from which roles. A bug is
 * mostly a path that the code seldom takes, while the common events on the way differ from seed to
 * seed.
 */
final class FailureSignature {
  private static final int MOST_NAMES = 4;
  private static final int MOST_SHOWN = 12;

  /** A sort of event is no cause if more than one event in so many is of that sort. */
  private static final int RARITY = 100;

  private final Trace trace;
  private final DecidingFacts facts;
  private final EventDescriptions descriptions;
  private final Map<Integer, EventSort> candidates = new HashMap<>();
  private final Set<Integer> shown = new TreeSet<>();

  FailureSignature(Trace trace, DecidingFacts facts, EventDescriptions descriptions) {
    this.trace = trace;
    this.facts = facts;
    this.descriptions = descriptions;
    if (facts.readsTotal) {
      return;
    }
    var search = new LeadUpSearch(trace, facts);
    shown.addAll(search.commonSources());
    shown.addAll(search.changesBetweenReads());
    if (facts.hasOneKey()) {
      keyField().ifPresent(field -> addKeyEvents(search, field));
    }
    boolean byKey = !candidates.isEmpty();
    Stream.concat(shown.stream(), byKey ? Stream.empty() : search.deciding().stream())
        .forEach(event -> candidates.putIfAbsent(event, descriptions.sortOf(event, _ -> false)));
    if (byKey) {
      shown.addAll(candidates.keySet());
    } else {
      shown.addAll(search.precursors(shown));
    }
  }

  /**
   * The field on which messages are joined, or else the one that carries the deciding map's keys.
   */
  private Optional<KeyField> keyField() {
    return Stream.concat(
            facts.joinedFields.stream()
                .filter(trace.fields()::containsKey)
                .map(name -> new KeyField(trace, trace.fields().get(name))),
            names()
                .distinct()
                .filter(trace.maps()::containsKey)
                .flatMap(name -> KeyField.of(trace, trace.maps().get(name)).stream()))
        .findFirst();
  }

  /** Adds the events that both record something under the key and tell others about it. */
  private void addKeyEvents(LeadUpSearch search, KeyField field) {
    String key = facts.keys.iterator().next();
    for (int event : search.changesToKey(key)) {
      EventSort sort = descriptions.sortOf(event, message -> field.carries(message, key));
      if (!sort.kinds().isEmpty()) {
        candidates.put(event, sort);
      }
    }
  }

  private Stream<String> names() {
    return facts.reads.values().stream().flatMap(Set::stream).map(StateRead::name);
  }

  /** As in {@code "restart" changing term on replica}, or else {@code locks on replica}. */
  String key() {
    return rarest().map(this::describe).orElseGet(this::whatWasRead);
  }

  private String describe(int event) {
    int process = trace.events().processOf(event);
    int number = trace.events().numberOf(event);
    String changed =
        listed(
            names()
                .filter(trace.variables()::containsKey)
                .filter(
                    name ->
                        DecidingFacts.lastChange(trace.variables().get(name), process, number)
                            == number));
    return descriptions.describe(candidates.get(event))
        + (changed.isEmpty() ? "" : " changing " + changed)
        + descriptions.roleOf(process).map(role -> " on " + role).orElse("");
  }

  private String whatWasRead() {
    List<String> parts = new ArrayList<>();
    if (!facts.reads.isEmpty()) {
      String names = listed(names());
      String who =
          facts.singledOutProcesses.isEmpty() || facts.readsTotal
              ? "many processes"
              : listed(
                  facts.singledOutProcesses.stream()
                      .map(descriptions::roleOf)
                      .flatMap(Optional::stream));
      parts.add(
          names.isEmpty()
              ? who.isEmpty() ? "processes" : who
              : names + (who.isEmpty() ? "" : " on " + who));
    }
    // Whether a total has messages in it at the witness is a matter of chance.
    if (!facts.fields.isEmpty() && !(facts.readsTotal && !facts.reads.isEmpty())) {
      String names = listed(facts.fields.values().stream().flatMap(Collection::stream));
      String kinds =
          listed(
              facts.singledOutMessages.stream()
                  .map(descriptions::kindOf)
                  .flatMap(Optional::stream));
      parts.add(
          (names.isEmpty() ? "" : names + " of ")
              + (kinds.isEmpty() ? "" : kinds + " ")
              + "messages");
    }
    return parts.isEmpty() ? "no process or message in particular" : String.join("; ", parts);
  }

  private static String listed(Stream<String> names) {
    return String.join(", ", names.distinct().sorted().limit(MOST_NAMES).toList());
  }

  /** The event of the rarest sort; of several, the last. */
  private Optional<Integer> rarest() {
    ToIntFunction<Integer> count = event -> descriptions.count(candidates.get(event));
    return candidates.keySet().stream()
        .filter(event -> !candidates.get(event).isBlank())
        .min(Comparator.comparingInt(count).thenComparingInt(event -> -trace.ranks()[event]))
        .filter(event -> count.applyAsInt(event) <= Math.max(1, trace.events().count() / RARITY));
  }

  List<Reason.LeadUpEvent> leadUp() {
    return shown.stream()
        .sorted(Comparator.comparingInt(event -> trace.ranks()[event]))
        .skip(Math.max(0, shown.size() - MOST_SHOWN))
        .map(
            event ->
                new Reason.LeadUpEvent(
                    Reason.Place.of(trace, event),
                    descriptions.describe(descriptions.sortOf(event, _ -> true))))
        .toList();
  }
}
