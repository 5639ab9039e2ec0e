package io.cutcheck.cluster.gate.older;

import io.cutcheck.cluster.catalog.gate.Bug;
import io.cutcheck.cluster.gate.batch.BatchFailures;
import io.cutcheck.cluster.gate.history.KnownIssues;
import io.cutcheck.cluster.gate.history.LineMutes;
import io.cutcheck.cluster.gate.history.News;
import io.cutcheck.cluster.gate.history.NightRates;
import io.cutcheck.cluster.gate.history.RecordedLine;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * What the nights and mutes from before 4.0 mean: the tests under which they were made, which
 * notice smaller rises than ours and have no bound on false alarms. They only ever add alarms, and
 * only for a bug that no night of 4.0 has reported, or a mute that nobody has stated again
 * (journal/older-records.md).
 */
public final class OlderRule {
  private final Set<Bug> inherited = new HashSet<>();
  private final Set<Bug> muted = new HashSet<>();
  private final Map<String, OlderQuestion> byQuestion = new HashMap<>();

  public OlderRule(BatchFailures tonight, RecordedLine line, LineMutes mutes, KnownIssues known) {
    inherited.addAll(line.inherited());
    mutes.older().forEach(muted::addAll);
    if (inherited.isEmpty() && muted.isEmpty()) {
      return;
    }
    List<NightRates> nights = line.nights().stream().map(NightRates::new).toList();
    tonight.runs().fingerprints().stream()
        .map(tonight::bugOf)
        .collect(Collectors.groupingBy(Bug::question))
        .forEach(
            (question, failing) -> {
              Bug some = failing.getFirst();
              if (inherited.stream().anyMatch(some::hasQuestionOf)
                  || failing.stream().anyMatch(muted::contains)) {
                OlderHistory reported = OlderHistory.reported(nights, some, known);
                OlderHistory seen = OlderHistory.seen(nights, some);
                byQuestion.put(
                    question, new OlderQuestion(tonight, failing, reported, seen, mutes));
              }
            });
  }

  /** Of one that the batch has. */
  public Optional<News> whyNews(Bug bug) {
    return inherited.contains(bug) ? byQuestion.get(bug.question()).whyNews(bug) : Optional.empty();
  }

  /** Of one that the batch has. */
  public boolean isBeyondMute(Bug bug) {
    return muted.contains(bug) && byQuestion.get(bug.question()).isBeyondMute(bug);
  }

  /** Whether the open ones among these may share their allowance with the rest. */
  public boolean allowsMerged(List<Bug> bugs) {
    return bugs.stream().noneMatch(inherited::contains)
        || byQuestion.get(bugs.getFirst().question()).allowsMerged(bugs);
  }
}
