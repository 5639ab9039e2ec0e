package io.cutcheck.cluster.gate;

import io.cutcheck.cluster.catalog.gate.IssueRow;
import io.cutcheck.cluster.catalog.gate.Night;
import io.cutcheck.cluster.gate.NightlyRates.Rate;
import io.cutcheck.view.issues.Fingerprint;
import io.cutcheck.view.issues.Issue;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.stream.Collectors;

/**
 * A batch's failures against earlier nights and mutes. A failure is <i>news</i> if it is new, back
 * or escalating, and <i>alarming</i> if it is news that no mute excuses.
 */
final class NightComparison {
  private static final int MOST_SYMPTOMS = 24;
  static final Comparator<Issue> MOST_URGENT_FIRST =
      Comparator.<Issue, Boolean>comparing(issue -> !issue.alarming())
          .thenComparing(Issue::muted)
          .thenComparingInt(issue -> Issue.STATES.indexOf(issue.state()))
          .thenComparingInt(issue -> -issue.runs())
          .thenComparing(Issue::id);

  /** Which of tonight's failures are new, back, escalating, rare variants and alarming. */
  record Marks(
      Set<Fingerprint> novel,
      Set<Fingerprint> back,
      Set<Fingerprint> escalating,
      Set<Fingerprint> variants,
      Set<Fingerprint> alarming) {
    void addAll(Marks more) {
      novel.addAll(more.novel);
      back.addAll(more.back);
      escalating.addAll(more.escalating);
      variants.addAll(more.variants);
      alarming.addAll(more.alarming);
    }
  }

  private final BatchFailures tonight;
  private final KnownIssues known;
  private final IssueSorter sorter;
  private final IssueSorter.Sorted sorted;
  private final Map<String, IssueNights> issues = new LinkedHashMap<>();
  private final Set<Fingerprint> back = new HashSet<>();
  private final Set<Fingerprint> escalating = new HashSet<>();
  private final Set<Fingerprint> muted = new HashSet<>();

  /**
   * @param earlier the oldest first
   * @param counts which of their questions, by name and wording, say anything about tonight
   */
  NightComparison(
      BatchFailures tonight,
      List<Night> earlier,
      BiPredicate<String, String> counts,
      KnownIssues known) {
    this.tonight = tonight;
    this.known = known;
    sorter = new IssueSorter(known);
    var nights = new ArrayList<NightCounts>();
    earlier.forEach(night -> nights.add(new NightCounts(night, counts)));
    nights.forEach(sorter::remember);
    sorted = sorter.sort(tonight.runs(), prints -> new IssueNights(prints, nights).hasEnded());
    nights.add(new NightCounts(tonight.night(prints(), sorter::issueOf, _ -> false), counts));
    sorter.shown().forEach((id, prints) -> issues.put(id, new IssueNights(prints, nights)));
    issues.forEach(this::judge);
  }

  /** Only the questions that are worded as tonight's count. */
  static NightComparison of(BatchFailures tonight, List<Night> earlier, KnownIssues known) {
    return new NightComparison(tonight, earlier, tonight::asks, known);
  }

  private void judge(String id, IssueNights issue) {
    back.addAll(issue.back());
    for (Fingerprint print : issue.tonights()) {
      List<Rate> rates = issue.rates(print);
      boolean surges = !sorted.novel().contains(print) && issue.surges(print);
      String wording = tonight.asked().get(print.question()).wording();
      Optional<Rate> mute = known.mute(id).flatMap(it -> MuteRates.of(it, print, wording));
      if (mute.isEmpty() ? surges : outgrowsMute(print, rates, mute.get(), surges)) {
        escalating.add(print);
      }
    }
  }

  /**
   * Notes the failure as muted if it is within the mute's rate. Going beyond is news once. An
   * earlier night's news counts only if it was beyond too, since the mute has silenced any other.
   */
  private boolean outgrowsMute(Fingerprint print, List<Rate> rates, Rate mute, boolean surges) {
    Rate now = rates.getLast();
    if (!MuteRates.isBeyond(now, mute) && !(surges && now.isOverTwice(mute))) {
      muted.add(print);
      return false;
    }
    return surges
        || rates.reversed().stream()
            .skip(1)
            .takeWhile(rate -> rate.isOverTwice(mute))
            .filter(rate -> MuteRates.isBeyond(rate, mute))
            .noneMatch(rate -> rate.news() && !now.isOverTwice(rate));
  }

  /** Tonight's. */
  List<Fingerprint> prints() {
    return tonight.runs().fingerprints();
  }

  boolean isNews(Fingerprint print) {
    return sorted.novel().contains(print) || back.contains(print) || escalating.contains(print);
  }

  boolean isMuted(Fingerprint print) {
    return muted.contains(print);
  }

  boolean isAlarming(Fingerprint print) {
    return isNews(print) && !isMuted(print);
  }

  /** The id of its issue before any merge, or null if no night has it. */
  String issueOf(Fingerprint print) {
    return sorter.issueOf(print);
  }

  /** The same, after merges. */
  String shownIssueOf(Fingerprint print) {
    return issueOf(print) == null ? null : known.shownAs(issueOf(print));
  }

  /** By the ids of the issues as they are shown, their fingerprints on all the nights. */
  Map<String, List<Fingerprint>> members() {
    return sorter.shown();
  }

  /** What it says of tonight's failures. */
  Marks marks() {
    return new Marks(
        sorted.novel(),
        back,
        escalating,
        sorted.variants(),
        prints().stream().filter(this::isAlarming).collect(Collectors.toSet()));
  }

  List<Issue> issues() {
    return issues(marks());
  }

  /** The alarming first and the muted last; otherwise by state, and then the commonest first. */
  List<Issue> issues(Marks marks) {
    Map<String, List<Issue.Merged>> merged = known.merged();
    return issues.keySet().stream()
        .map(id -> describe(id, marks, merged.getOrDefault(id, List.of())))
        .sorted(MOST_URGENT_FIRST)
        .toList();
  }

  private Issue describe(String id, Marks marks, List<Issue.Merged> merged) {
    IssueNights issue = issues.get(id);
    List<Fingerprint> now = issue.tonights();
    List<Issue.Night> counts = issue.counts();
    List<Issue.Night> having = counts.stream().filter(night -> night.failed() > 0).toList();
    boolean isNew = now.stream().anyMatch(marks.novel()::contains);
    return new Issue(
        id,
        isNew ? "new" : now.stream().anyMatch(marks.back()::contains) ? "back" : issue.state(),
        now.stream().anyMatch(marks.escalating()::contains),
        now.stream().anyMatch(marks.alarming()::contains),
        known.mute(id).isPresent(),
        known.mute(id).map(IssueRow.Mute::note).orElse(null),
        known.mute(id).map(IssueRow.Mute::author).orElse(null),
        List.of(),
        tonight.runs().runsOf(now).cardinality(),
        having.getFirst().batch(),
        having.getLast().batch(),
        issue.prints().stream()
            .sorted(
                Comparator.<Fingerprint, Boolean>comparing(it -> !marks.alarming().contains(it))
                    .thenComparingInt(print -> -tonight.runs().count(print)))
            .limit(MOST_SYMPTOMS)
            .map(print -> issue.symptom(print, marks.variants().contains(print)))
            .toList(),
        counts,
        merged);
  }
}
