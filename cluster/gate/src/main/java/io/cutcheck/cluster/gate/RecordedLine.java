package io.cutcheck.cluster.gate;

import io.cutcheck.cluster.catalog.cluster.ClusterState;
import io.cutcheck.cluster.catalog.gate.IssueRow;
import io.cutcheck.cluster.catalog.gate.IssueRow.MutedFailure;
import io.cutcheck.cluster.catalog.gate.MuteOnLine;
import io.cutcheck.cluster.catalog.gate.Night;
import java.util.List;
import java.util.Optional;

/**
 * A line's latest nights, and the rates that its mutes have taken from these or older ones.
 *
 * @param name null if a batch has no line or base
 * @param nights the oldest first
 */
record RecordedLine(String name, List<Night> nights, List<MuteOnLine> stored) {
  /** Those that were stored for this line when the issue was muted. */
  List<MutedFailure> ownRates(IssueRow issue) {
    return issue.mute().value().failures().stream()
        .filter(it -> name != null && name.equals(it.line()))
        .toList();
  }

  /** The same, with each that was a guess, or a short night's, held to its first whole night's. */
  List<MutedFailure> heldRates(IssueRow issue) {
    return MuteRates.adjusted(
        ownRates(issue), fromNights(issue).rates(), Rate.LOWEST_FIRST.reversed());
  }

  /**
   * A mute may have no rates of a line that had its issue: 3.0 stored none, and the line's batches
   * may have been gone. That line's nights from before the mute then say what they were.
   */
  MuteOnLine fromNights(IssueRow issue) {
    long mutedAt = issue.mute().at();
    Optional<MuteOnLine> known = stored(issue.id(), mutedAt);
    if (known.isPresent() && known.get().hadIssue()) {
      return known.get();
    }
    List<MutedFailure> all = issue.mute().value().failures();
    List<MutedFailure> own = ownRates(issue);
    if (known.isEmpty() && own.isEmpty()) {
      List<Night> before = nights.stream().filter(night -> precedes(night, issue)).toList();
      List<MutedFailure> had = MuteRates.measure(name, all, before);
      if (!had.isEmpty()) {
        return new MuteOnLine(issue.id(), mutedAt, true, had);
      }
    }
    List<MutedFailure> first =
        MuteRates.firstSeen(
            own.isEmpty()
                ? all
                : own.stream().filter(it -> it.guessed() || it.shortBatch() != 0).toList(),
            known.map(MuteOnLine::rates).orElse(List.of()),
            nights);
    return new MuteOnLine(issue.id(), mutedAt, false, first);
  }

  /** What is to be stored with the next night. One from before a mute may yet add to its rates. */
  List<MuteOnLine> unstored(List<IssueRow> issues, Night next) {
    return issues.stream()
        .filter(issue -> issue.mute().value() != null && !precedes(next, issue))
        .map(this::settled)
        .filter(it -> !it.rates().isEmpty() && !stored.contains(it))
        .toList();
  }

  /** Without the first rates that only short nights have given. */
  private MuteOnLine settled(IssueRow issue) {
    MuteOnLine all = fromNights(issue);
    if (all.hadIssue() || all.rates().isEmpty() || stored.contains(all)) {
      return all;
    }
    List<MutedFailure> earlier =
        stored(all.issue(), all.mutedAt()).map(MuteOnLine::rates).orElse(List.of());
    return new MuteOnLine(
        all.issue(),
        all.mutedAt(),
        false,
        MuteRates.settled(ownRates(issue), all.rates(), earlier, nights));
  }

  private Optional<MuteOnLine> stored(String issue, long mutedAt) {
    return stored.stream()
        .filter(it -> it.issue().equals(issue) && it.mutedAt() == mutedAt)
        .findFirst();
  }

  private static boolean precedes(Night night, IssueRow muted) {
    return ClusterState.blockOf(night.batchId()) <= muted.mute().at();
  }
}
