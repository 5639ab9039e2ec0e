package io.cutcheck.cluster.gate.history;

import io.cutcheck.cluster.catalog.gate.Bug;
import io.cutcheck.cluster.catalog.gate.BugRecord;
import io.cutcheck.cluster.catalog.gate.IssueRow;
import io.cutcheck.cluster.catalog.gate.IssueRow.MutedFailure;
import io.cutcheck.cluster.catalog.gate.MuteOnLine;
import io.cutcheck.cluster.catalog.gate.Night;
import io.cutcheck.cluster.catalog.gate.Rate;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;

/**
 * Finds which of a mute's rates count on one line: the line's own if it had the issue, and else the
 * general ones. Each goes with what the line's first whole nights with the bug have shown.
 */
public record MuteLookup(RecordedLine line, LineBugs bugs, IssueRow issue) {
  Map<Bug, AllowedRates> allowances() {
    var allowances = new LinkedHashMap<Bug, AllowedRates>();
    Map<Bug, Rate> noted = MuteRates.byBug(onLine().map(MuteOnLine::rates).orElse(List.of()));
    for (MutedFailure it : held()) {
      Rate muted = it.rate().lower(noted.getOrDefault(it.bug(), Rate.NONE));
      Rate first = firstNights(it.bug());
      // A rate that this line's whole nights gave is made surer by later ones, but never lower.
      int least = isOwn(it) ? (int) Math.round(muted.share() * first.runs()) : 0;
      allowances.putIfAbsent(
          it.bug(),
          new AllowedRates(muted, new Rate(Math.max(least, first.failed()), first.runs())));
    }
    return allowances;
  }

  /** Those whose rates are not from whole nights of this line. */
  List<Bug> unmeasured() {
    return held().stream().filter(it -> !isOwn(it)).map(MutedFailure::bug).toList();
  }

  private static boolean isOwn(MutedFailure it) {
    return it.line() != null && !it.guessed() && it.shortBatch() == 0;
  }

  /** The rates that were stored for this line, as they count now. */
  public List<MutedFailure> own() {
    Map<Bug, AllowedRates> allowances = allowances();
    return stored(line.name()).stream()
        .map(
            it ->
                it.guessed() || it.shortBatch() != 0 ? it.at(allowances.get(it.bug()).lower()) : it)
        .toList();
  }

  private List<MutedFailure> held() {
    if (!stored(line.name()).isEmpty()) {
      return stored(line.name());
    }
    Optional<MuteOnLine> before = onLine().or(this::beforeMute).filter(MuteOnLine::hadIssue);
    if (before.isEmpty()) {
      return stored(null);
    }
    Map<Bug, Rate> general = MuteRates.byBug(stored(null));
    return before.get().rates().stream()
        .filter(it -> general.containsKey(it.bug()))
        .map(it -> it.at(it.rate().lower(general.get(it.bug()))))
        .toList();
  }

  private List<MutedFailure> stored(String name) {
    return mute().failures().stream().filter(it -> Objects.equals(name, it.line())).toList();
  }

  private Rate firstNights(Bug bug) {
    return mute().anyCause()
        ? Rate.ofAny(
            bugs.records().stream()
                .filter(
                    other ->
                        other.bug().hasQuestionOf(bug) && other.state() != BugRecord.State.RESOLVED)
                .map(BugRecord::first)
                .toList())
        : bugs.record(bug).first();
  }

  private Optional<MuteOnLine> onLine() {
    return line.mutes().stream()
        .filter(it -> it.issue().equals(issue.id()) && it.mutedAt() == issue.mute().at())
        .findFirst();
  }

  /**
   * A mute may have no rates of a line that had its issue: 3.0 stored none, and the line's batches
   * may have been gone. That line's nights from before the mute then say what they were.
   */
  private Optional<MuteOnLine> beforeMute() {
    List<MutedFailure> failures = mute().failures();
    List<Night> before = line.nights().stream().filter(this::precedes).toList();
    List<MutedFailure> had =
        MuteRates.measure(
            line.name(),
            failures,
            mute().anyCause() ? MuteRates.asOneCause(failures, before, _ -> true) : before);
    return had.isEmpty()
        ? Optional.empty()
        : Optional.of(new MuteOnLine(issue.id(), issue.mute().at(), true, had));
  }

  /**
   * What is to be stored with the next night. One from before the mute may yet add to its rates.
   */
  Optional<MuteOnLine> unstored(Night next) {
    return precedes(next) || !stored(line.name()).isEmpty() || onLine().isPresent()
        ? Optional.empty()
        : beforeMute();
  }

  private boolean precedes(Night night) {
    return night.begunAt() <= issue.mute().at();
  }

  private IssueRow.Mute mute() {
    return issue.mute().value();
  }
}
