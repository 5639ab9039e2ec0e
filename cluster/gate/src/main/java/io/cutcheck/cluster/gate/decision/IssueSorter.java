package io.cutcheck.cluster.gate.decision;

import io.cutcheck.cluster.gate.history.KnownIssues;
import io.cutcheck.view.issues.CommonCause;
import io.cutcheck.view.issues.Fingerprint;
import io.cutcheck.view.issues.NightFailures;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Sorts one suite's failures into issues, night by night, as Sentry does errors. Those that no
 * earlier night has are put in groups of {@linkplain CommonCause one cause}, and each group is a
 * new issue, unless it is a rare variant of an earlier one. A question's first failure is never a
 * variant. This only groups failures for people: {@link GateDecision} decides which are excused.
 */
public final class IssueSorter {
  /** In a large night a variant is also rare if it is under this share of its issue's runs. */
  private static final double RARE_SHARE = 0.01;

  /** A variant's issue fails at least so many times as many runs of the same batch. */
  private static final int LEAST_RATIO = 10;

  private final KnownIssues known;
  private final Map<Fingerprint, String> issueIds = new HashMap<>();

  /** By an issue's id before any merge, its fingerprints in the nights so far. */
  private final Map<String, List<Fingerprint>> members = new LinkedHashMap<>();

  private final Set<String> failedBefore = new HashSet<>();

  public IssueSorter(KnownIssues known) {
    this.known = known;
  }

  /** Takes in a night that was sorted when it was recorded. */
  void remember(NightCounts night) {
    night
        .failures()
        .forEach(
            (print, failure) -> {
              if (!issueIds.containsKey(print)) {
                add(print, known.issueOf(print).orElse(failure.issue()));
              }
            });
  }

  private void add(Fingerprint print, String issue) {
    issueIds.put(print, issue);
    members.computeIfAbsent(issue, _ -> new ArrayList<>()).add(print);
    failedBefore.add(print.question());
  }

  /** Takes in the next night, and returns its rare variants. */
  public Set<Fingerprint> sort(NightFailures night) {
    var variants = new HashSet<Fingerprint>();
    var found = new LinkedHashMap<Fingerprint, String>();
    var causes = new CommonCause(night);
    List<Fingerprint> unseen =
        night.fingerprints().stream().filter(print -> !issueIds.containsKey(print)).toList();
    List<List<Fingerprint>> older =
        members.values().stream().filter(issue -> !night.runsOf(issue).isEmpty()).toList();
    for (List<Fingerprint> group : causes.group(unseen)) {
      Optional<String> host = hostOf(group, older, causes);
      Optional<String> founder =
          group.stream().filter(it -> known.issueOf(it).isEmpty()).findFirst().map(Fingerprint::id);
      for (Fingerprint print : group) {
        String issue = known.issueOf(print).or(() -> host).or(() -> founder).orElseThrow();
        found.put(print, issue);
        if (host.isPresent() && members.containsKey(issue)) {
          variants.add(print);
        }
      }
    }
    found.forEach(this::add);
    return variants;
  }

  /** The earlier issue of which the group is a rare variant. */
  private Optional<String> hostOf(
      List<Fingerprint> group, List<List<Fingerprint>> older, CommonCause causes) {
    NightFailures night = causes.night();
    int failed = night.runsOf(group).cardinality();
    return causes
        .explaining(group, older)
        .or(() -> withMostQuestionsOf(group, older))
        .filter(_ -> failedBefore.containsAll(questionsOf(group)))
        .filter(host -> night.runsOf(host).cardinality() >= LEAST_RATIO * failed)
        .filter(
            host -> night.isRare(failed) || failed < RARE_SHARE * night.runsOf(host).cardinality())
        .map(host -> issueIds.get(host.getFirst()));
  }

  /** The latest issue that has failed over half of the group's questions. */
  private static Optional<List<Fingerprint>> withMostQuestionsOf(
      List<Fingerprint> group, List<List<Fingerprint>> issues) {
    Set<String> questions = questionsOf(group);
    return issues.reversed().stream()
        .filter(
            issue ->
                2 * questionsOf(issue).stream().filter(questions::contains).count()
                    > questions.size())
        .findFirst();
  }

  private static Set<String> questionsOf(Collection<Fingerprint> prints) {
    return prints.stream().map(Fingerprint::question).collect(Collectors.toSet());
  }

  /** The id of its issue before any merge, or null if no night has it. */
  public String issueOf(Fingerprint print) {
    return issueIds.get(print);
  }

  /** By the ids of the issues as they are shown, their fingerprints. */
  Map<String, List<Fingerprint>> shown() {
    var shown = new LinkedHashMap<String, List<Fingerprint>>();
    members.forEach(
        (id, prints) ->
            shown.computeIfAbsent(known.shownAs(id), _ -> new ArrayList<>()).addAll(prints));
    return shown;
  }
}
