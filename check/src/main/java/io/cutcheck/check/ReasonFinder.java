package io.cutcheck.check;

import io.cutcheck.check.LeadUpSearch.Parting;
import io.cutcheck.check.Reason.DescribedEvent;
import io.cutcheck.check.Reason.Place;
import io.cutcheck.check.WitnessMinimizer.Witness;
import io.cutcheck.query.ClockSkew;
import io.cutcheck.query.Expr;
import io.cutcheck.query.Lists;
import io.cutcheck.query.Modality;
import io.cutcheck.query.Query;
import io.cutcheck.trace.Trace;
import io.cutcheck.verify.witness.CutEvaluator;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.Stream;

/** Makes one {@link Reason}: finds the deciding facts, the event to lead with, and those before. */
final class ReasonFinder {
  private static final int MOST_LEAD_UP = 12;

  private final Trace trace;
  private final Query query;
  private final ClockSkew skew;
  private final int[] cut;
  private final EventDescriptions descriptions;
  private final DecidingFacts facts;
  private final LeadUpSearch search;
  private final Comparator<Integer> inOrder;
  private final Optional<TippingEvent> tipping;
  private final List<String> details;
  private final Optional<PathStory> path;

  /** For a total that is off at the end, an event without which it is right. */
  private final Optional<TippingEvent> unbalancing;

  /** The predicate must be true at the witness. */
  ReasonFinder(WitnessExplainer explainer, Witness witness) {
    trace = explainer.trace();
    query = explainer.query();
    skew = explainer.skew();
    cut = witness.cut();
    descriptions = new EventDescriptions(trace);
    facts = new DecidingFacts(trace, cut);
    search = new LeadUpSearch(trace, facts);
    inOrder = Comparator.comparingInt(event -> trace.ranks()[event]);
    WitnessValues values = explainer.valuesOfFacts(cut);
    CutEvaluator evaluator = values.evaluator();
    Optional<TippingEvent> last = TippingEvent.of(trace, witness, evaluator);
    List<String> markers = last.map(it -> it.endMarkers(query.predicate())).orElse(List.of());
    // What tips a question about the end is only that the run ends.
    boolean aboutTheEnd =
        !markers.isEmpty()
            || query.predicate().descendants().anyMatch(Expr.Ended.class::isInstance)
                && Arrays.equals(cut, trace.events().fullCut());
    var walk = new PredicateWalk(trace, query, values, facts, last.filter(_ -> !aboutTheEnd));
    details = walk.sentences();
    path = walk.path();
    unbalancing =
        walk.imbalance()
            .filter(_ -> aboutTheEnd)
            .flatMap(test -> TippingEvent.of(trace, explainer.minimize(cut, test), evaluator));
    unbalancing.ifPresent(it -> it.addChanges(query.predicate(), facts));
    boolean onlyMarkers = !markers.isEmpty() && !facts.hasChangesBesides(markers);
    facts.forget(onlyMarkers ? List.of() : markers);
    tipping = last.filter(_ -> !aboutTheEnd || onlyMarkers);
  }

  /** Why a verdict is {@code held}. */
  Reason ofVerdict() {
    Optional<Parting> parting = search.parting();
    Optional<Integer> parted =
        unbalancing
            .map(TippingEvent::event)
            .or(() -> parting.flatMap(it -> it.events().stream().min(inOrder)));
    Optional<Culprit> culprit =
        tipping
            .map(TippingEvent::event)
            .or(() -> parted)
            .or(() -> facts.keyedEvents().max(inOrder))
            .or(() -> facts.events().stream().max(inOrder))
            .map(event -> new Culprit(trace, facts, descriptions, event));
    String opening =
        tipping.isPresent()
            ? "It becomes true at "
            : parted.isPresent() ? "The deciding values part at " : "A deciding fact dates from ";
    List<String> sentences = new ArrayList<>();
    culprit.ifPresent(it -> sentences.add(opening + it.inWords()));
    sentences.addAll(details);
    parting.ifPresent(it -> sentences.add(inWords(it)));
    closing(sentences.isEmpty()).ifPresent(sentences::add);
    return reason(sentences, culprit);
  }

  /** The facts alone, for a cut that is no witness, with an event to lead if there is one. */
  Reason ofNearMiss(Optional<Integer> event) {
    // An enclosing "any" and the comparison are true only as loosened, so they would mislead.
    return reason(
        Lists.filter(details, it -> !it.startsWith("any(") && !it.startsWith("The comparison")),
        event.map(it -> new Culprit(trace, facts, descriptions, it)));
  }

  private String inWords(Parting parting) {
    List<String> places = Lists.map(parting.events(), it -> Place.of(trace, it).inWords());
    return "Both have had %s = %s, and no value in common since %s."
        .formatted(parting.variable(), parting.shared(), String.join(" and ", places));
  }

  private Optional<String> closing(boolean nothingElse) {
    List<String> current = facts.currentProcesses();
    if (query.modality() == Modality.DEFINITELY) {
      return Optional.of(
          "Every schedule passes a cut at which the predicate is true; this is one.");
    } else if (Arrays.stream(cut).allMatch(state -> state == 0)) {
      return Optional.of("It is true from the start, before any event.");
    } else if (Arrays.equals(cut, trace.events().fullCut())) {
      return Optional.of("It is true at the end of the run.");
    } else if (current.size() > 1) {
      return Optional.of(
          "The messages allow these states of %s to be current at once, %s."
              .formatted(
                  AggregateSummary.inWords(current, current.size()),
                  skew.isBounded()
                      ? "even with a clock skew of at most " + skew
                      : "whatever the timestamps say"));
    }
    return Optional.of("It is true at the witness.").filter(_ -> nothingElse);
  }

  private Reason reason(List<String> sentences, Optional<Culprit> culprit) {
    SortedSet<Integer> leadUp = new TreeSet<>(inOrder);
    // The edges of a path are its story, and what busy servers do between them is noise.
    SortedSet<Integer> sources = path.isEmpty() ? search.commonSources() : new TreeSet<>();
    if (path.isEmpty()) {
      Stream.of(search.changesBetweenReads(), search.interruptions(), sources)
          .forEach(leadUp::addAll);
    }
    culprit.ifPresent(it -> leadUp.remove(it.event()));
    // One line can tip a query after different bugs: a second vote, with or without a restart.
    String after =
        leadUp.reversed().stream()
            .filter(event -> search.isSolitary(event) && matters(event, sources))
            .flatMap(event -> descriptions.labelOf(event).stream())
            .findFirst()
            .map(label -> ", after " + label)
            .orElse("");
    leadUp.addAll(search.stepsOfKey());
    search.parting().ifPresent(it -> leadUp.addAll(it.events()));
    culprit.ifPresent(it -> leadUp.addAll(search.triggers(it.event())));
    culprit.ifPresent(it -> leadUp.remove(it.event()));
    leadUp.removeAll(facts.events());
    facts.fields.keySet().stream()
        .filter(facts::isReceived)
        .map(trace.messages()::receiveEvent)
        .forEach(leadUp::remove);
    return new Reason(
        path.map(it -> it.key(descriptions))
            .or(() -> culprit.map(it -> it.key() + after))
            .map(CauseKeys::whole)
            .orElse("no event in particular"),
        sentences,
        culprit.map(it -> described(it.event())),
        facts.bindings(),
        facts.values(),
        facts.messages(),
        leadUp.stream()
            .skip(Math.max(0, leadUp.size() - MOST_LEAD_UP))
            .map(this::described)
            .toList(),
        path.map(PathStory::nodes));
  }

  /**
   * Whether the event changes what the question reads, or what its process changes in the events
   * that decide or lead on to those, as a restart does that forgets a guard or a vote.
   */
  private boolean matters(int event, SortedSet<Integer> sources) {
    Set<String> changed = search.namesChangedBy(event);
    int process = trace.events().processOf(event);
    return Stream.concat(
            query.predicate().descendants().flatMap(ReasonFinder::namesReadBy),
            Stream.concat(sources.stream(), facts.events().stream())
                .filter(it -> trace.events().processOf(it) == process && !search.isSolitary(it))
                .flatMap(it -> search.namesChangedBy(it).stream()))
        .anyMatch(changed::contains);
  }

  private static Stream<String> namesReadBy(Expr part) {
    if (!(part instanceof Expr.Aggregate aggregate)) {
      return part.column().stream();
    }
    return aggregate.clauses().stream()
        .flatMap(
            clause ->
                switch (clause.domain()) {
                  case Expr.Domain.AllKeys keys -> Stream.of(keys.map());
                  case Expr.Domain.PresentKeys keys -> Stream.of(keys.map().map());
                  default -> Stream.empty();
                });
  }

  private DescribedEvent described(int event) {
    return new DescribedEvent(Place.of(trace, event), descriptions.ofEvent(event));
  }
}
