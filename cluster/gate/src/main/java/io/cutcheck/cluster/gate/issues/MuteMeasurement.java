package io.cutcheck.cluster.gate.issues;

import io.cutcheck.cluster.catalog.Catalog;
import io.cutcheck.cluster.catalog.batch.BatchRow;
import io.cutcheck.cluster.catalog.gate.IssueRow;
import io.cutcheck.cluster.catalog.gate.IssueRow.MutedFailure;
import io.cutcheck.cluster.catalog.gate.Night;
import io.cutcheck.cluster.catalog.gate.Rate;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.cluster.gate.Baseline;
import io.cutcheck.cluster.gate.history.LineBugs;
import io.cutcheck.cluster.gate.history.MuteLookup;
import io.cutcheck.cluster.gate.history.MuteRates;
import io.cutcheck.cluster.gate.history.ReadRecords;
import io.cutcheck.cluster.gate.history.RecordedLine;
import io.cutcheck.view.issues.Fingerprint;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * Finds what a mute of one issue stores: each line's rates, from its recorded nights, and general
 * ones, from the batches, for whatever has no line that has had the issue.
 */
record MuteMeasurement(Catalog catalog, String suite, IssueLister.Listing listing, String issue) {
  /** A row has a limit. {@link MuteLookup} works out the rates of any further lines. */
  private static final int MOST_LINES = 16;

  /** To mute an issue again lowers no rate, but drops the failures that have ended. */
  List<MutedFailure> now(boolean anyCause) throws Unavailable {
    Optional<IssueRow> earlier =
        listing.known().muted().stream()
            .filter(it -> it.id().equals(issue) && it.mute().value().anyCause() == anyCause)
            .findFirst();
    List<MutedFailure> old = earlier.map(it -> it.mute().value().failures()).orElse(List.of());
    List<RecordedLine> lines = lines(old);
    var all = new ArrayList<>(batches(_ -> true));
    lines.forEach(line -> all.addAll(line.nights()));
    List<MutedFailure> named = MuteRates.unrated(this::has, all);
    // A mute of any cause keeps the key that it has chosen for a question.
    List<MutedFailure> keys = Stream.concat(old.stream(), named.stream()).toList();
    UnaryOperator<List<Night>> counted =
        anyCause ? it -> MuteRates.asOneCause(keys, it, _ -> true) : it -> it;
    List<MutedFailure> failures =
        anyCause ? MuteRates.unrated(_ -> true, counted.apply(all)) : named;
    List<Night> batches = counted.apply(batches(_ -> true));
    List<MutedFailure> general =
        MuteRates.measure(
            null, failures, counted.apply(batches(batch -> batch.declared().base() == null)));
    // A pull request counts only if nothing else has the issue.
    general = general.isEmpty() ? MuteRates.measure(null, failures, batches) : general;
    var rated =
        new ArrayList<>(renewed(general, old.stream().filter(it -> it.line() == null).toList()));
    for (RecordedLine line : lines) {
      var bugs = new LineBugs(line, listing.known());
      List<MutedFailure> had = MuteRates.measure(line.name(), named, line.nights());
      List<MutedFailure> own = had.stream().filter(it -> !bugs.hasEnded(it.bug())).toList();
      if (own.isEmpty() && !had.isEmpty()) {
        rated.add(MutedFailure.noneOn(line.name()));
        continue;
      }
      if (anyCause) {
        List<Night> nights = MuteRates.asOneCause(keys, line.nights(), bug -> !bugs.hasEnded(bug));
        own = MuteRates.measure(line.name(), failures, nights);
      }
      rated.addAll(
          renewed(
              withRewordings(own, failures, line.nights(), batches),
              earlier.map(it -> new MuteLookup(line, bugs, it).own()).orElse(List.of())));
    }
    return rated;
  }

  /**
   * For a mute of 2.1, which stored no rate and excused no escalation. Only the batches from before
   * it can say what was muted.
   */
  List<MutedFailure> asOf(Instant muted) {
    List<Night> before = batches(batch -> Instant.parse(batch.created()).isBefore(muted));
    List<MutedFailure> failures = MuteRates.unrated(this::has, before);
    return MuteRates.adjusted(
        MuteRates.measure(null, failures, before),
        MuteRates.measure(null, failures, MuteRates.untilEscalation(failures, before)),
        Rate.LOWEST_FIRST.reversed());
  }

  /**
   * A wording that the line was never asked gets the rates of the one that it was asked last, or
   * those that it has had elsewhere if they are lower.
   */
  private static List<MutedFailure> withRewordings(
      List<MutedFailure> own,
      List<MutedFailure> failures,
      List<Night> nights,
      List<Night> batches) {
    var reworded = new ArrayList<MutedFailure>();
    for (MutedFailure had : own) {
      List<String> asked =
          nights.stream()
              .flatMap(night -> night.questions().stream())
              .filter(it -> it.question().equals(had.question()))
              .map(Night.Asked::wording)
              .toList();
      failures.stream()
          .filter(it -> it.question().equals(had.question()) && it.key().equals(had.key()))
          .filter(it -> !asked.contains(it.wording()))
          .filter(_ -> asked.lastIndexOf(had.wording()) == asked.size() - 1)
          .map(
              it ->
                  new MutedFailure(
                      it.question(),
                      it.wording(),
                      it.key(),
                      had.failed(),
                      had.runs(),
                      had.line(),
                      true,
                      0))
          .forEach(reworded::add);
    }
    List<MutedFailure> elsewhere = MuteRates.measure(null, reworded, batches);
    var all = new ArrayList<>(own);
    all.addAll(MuteRates.adjusted(reworded, elsewhere, Rate.LOWEST_FIRST.reversed()));
    return all;
  }

  private static List<MutedFailure> renewed(List<MutedFailure> measured, List<MutedFailure> old) {
    return measured.isEmpty() ? old : MuteRates.adjusted(measured, old, Rate.LOWEST_FIRST);
  }

  private List<RecordedLine> lines(List<MutedFailure> old) throws Unavailable {
    List<String> names =
        Stream.concat(
                old.stream().map(MutedFailure::line),
                listing.batches().reversed().stream()
                    .map(it -> Baseline.of(listing.rows().get(it.batchId())).nightsOf()))
            .filter(Objects::nonNull)
            .distinct()
            .limit(MOST_LINES)
            .toList();
    var lines = new ArrayList<RecordedLine>();
    for (String line : names) {
      lines.add(catalog.readRecent(new ReadRecords(suite, line, 0)).line());
    }
    return lines;
  }

  private List<Night> batches(Predicate<BatchRow> wanted) {
    return listing.batches().stream()
        .filter(it -> wanted.test(listing.rows().get(it.batchId())))
        .map(it -> it.reportedWhole(Fingerprint::id))
        .toList();
  }

  private boolean has(Fingerprint print) {
    return listing.known().isPartOf(issue, print)
        || listing.all() != null && issue.equals(listing.all().shownIssueOf(print));
  }
}
