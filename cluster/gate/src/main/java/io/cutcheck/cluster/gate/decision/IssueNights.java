package io.cutcheck.cluster.gate.decision;

import io.cutcheck.cluster.catalog.gate.Night;
import io.cutcheck.cluster.gate.history.ReadOpenFailures;
import io.cutcheck.view.issues.Fingerprint;
import io.cutcheck.view.issues.Issue;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/** One issue's fingerprints over the nights, as people are shown them. It decides nothing. */
public final class IssueNights {
  /**
   * What is known of the lines, where the nights may be of several.
   *
   * @param ofBatches by the names of the batches that have one
   */
  public record OfLines(Map<String, String> ofBatches, ReadOpenFailures.Unended recorded) {
    static final OfLines NONE = new OfLines(Map.of(), new ReadOpenFailures.Unended(Map.of()));
  }

  private final List<Fingerprint> prints;
  private final List<NightCounts> nights;
  private final List<NightCounts> having;

  /** The nights that have decided all that the issue had failed by then, and were whole. */
  private final Set<NightCounts> closing = new HashSet<>();

  /** The oldest night first. Some night has one of the fingerprints. */
  IssueNights(List<Fingerprint> prints, List<NightCounts> nights) {
    this.prints = prints;
    this.nights = nights;
    having = nights.stream().filter(night -> prints.stream().anyMatch(night::has)).toList();
    var failed = new HashSet<String>();
    for (NightCounts night : nights) {
      prints.stream().filter(night::has).forEach(print -> failed.add(print.question()));
      if (!failed.isEmpty() && failed.stream().allMatch(night::closes)) {
        closing.add(night);
      }
    }
  }

  List<Fingerprint> prints() {
    return prints;
  }

  List<Fingerprint> tonights() {
    return prints.stream().filter(nights.getLast()::has).toList();
  }

  /** By the nights alone: "back", "ongoing" or "gone". No other batch ends what a line has. */
  String state(OfLines lines) {
    List<NightCounts> telling = telling();
    if (tonights().isEmpty()) {
      return isGoneAfter(telling, lines) ? "gone" : "ongoing";
    }
    return isGoneAfter(telling.subList(0, telling.size() - 1), lines) ? "back" : "ongoing";
  }

  /** Whether tonight is the first to show that it is gone. */
  boolean endsTonight() {
    List<NightCounts> telling = telling();
    return tonights().isEmpty()
        && closing.contains(nights.getLast())
        && having.contains(telling.get(telling.size() - 2));
  }

  private List<NightCounts> telling() {
    return nights.stream()
        .filter(night -> having.contains(night) || closing.contains(night))
        .toList();
  }

  private boolean isGoneAfter(List<NightCounts> telling, OfLines lines) {
    var lastOfLine = new HashMap<String, NightCounts>();
    telling.stream()
        .filter(night -> lines.ofBatches.containsKey(night.batch()))
        .forEach(night -> lastOfLine.put(lines.ofBatches.get(night.batch()), night));
    Predicate<Map.Entry<String, Long>> isSuperseded =
        had ->
            lastOfLine.get(had.getKey()) instanceof NightCounts last
                && last.batchId() > had.getValue();
    return !telling.isEmpty()
        && !having.contains(telling.getLast())
        && lastOfLine.values().stream().noneMatch(having::contains)
        && prints.stream()
            .flatMap(
                it -> lines.recorded.batchIds().getOrDefault(it.id(), Map.of()).entrySet().stream())
            .allMatch(isSuperseded);
  }

  /** Tonight, and the nights that asked any of its questions. */
  List<Issue.Night> counts() {
    return nights.stream()
        .filter(
            night ->
                night == nights.getLast()
                    || prints.stream().anyMatch(print -> night.asks(print.question())))
        .map(night -> new Issue.Night(night.batch(), night.failed(prints), night.runs()))
        .toList();
  }

  Issue.Symptom symptom(Fingerprint print, boolean isVariant) {
    List<NightCounts> its = having.stream().filter(night -> night.has(print)).toList();
    Night.Reported latest = its.getLast().failures().get(print);
    return new Issue.Symptom(
        print.question(),
        print.key(),
        nights.getLast().has(print) ? latest.runs() : 0,
        its.getFirst().batch(),
        latest.run(),
        latest.suite(),
        isVariant);
  }
}
