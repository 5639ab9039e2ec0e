package io.cutcheck.view.issues;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Sorts one suite's failures into issues, night by night, as Sentry does errors. A fingerprint
 * stays with the issue that it first joined. Those that a night has for the first time are put in
 * groups of {@linkplain CommonCause one cause}, and each group founds an issue, unless it is a rare
 * variant of a known one. A question's first failure is never a variant. The result depends only on
 * the nights and the known issues, so every node has it.
 */
public final class IssueTracker {
  /** In a large night a variant is also rare if it is under this share of its issue's runs. */
  private static final double RARE_SHARE = 0.01;

  private final List<NightFailures> nights;
  private final Map<String, KnownIssue> known = new HashMap<>();
  private final List<KnownIssue> founded = new ArrayList<>();

  /** By a fingerprint's id, that of its issue before any merge. */
  private final Map<String, String> issueIds = new HashMap<>();

  /** By an issue's id before any merge, the fingerprints that the nights so far have. */
  private final Map<String, List<Fingerprint>> members = new LinkedHashMap<>();

  /** The questions that the nights so far have failed. */
  private final Set<String> failedBefore = new HashSet<>();

  /** Those that only the last of them has failed. */
  private Set<String> firstFailed = Set.of();

  /** Those that only the last has, and that belong to an issue which is not new. */
  private final Set<Fingerprint> awakened = new HashSet<>();

  /** The nights are the oldest first. */
  public IssueTracker(List<KnownIssue> stored, List<NightFailures> nights) {
    this(stored, nights, Set.of());
  }

  /**
   * @param mergedEarlier the ids of issues on either side of a merge before the last night began.
   *     Whoever merged another may have seen that night's failures
   */
  public IssueTracker(
      List<KnownIssue> stored, List<NightFailures> nights, Set<String> mergedEarlier) {
    this.nights = nights;
    stored.forEach(this::register);
    Set<Fingerprint> seen = new HashSet<>();
    for (NightFailures night : nights) {
      List<Fingerprint> unassigned = new ArrayList<>();
      Set<String> earlierIssues =
          night == nights.getLast() ? Set.copyOf(members.keySet()) : Set.of();
      for (Fingerprint print : night.failures.keySet()) {
        if (seen.add(print)) {
          String issue = issueIds.get(print.id());
          (issue == null ? unassigned : membersOf(issue)).add(print);
          if (issue != null
              && (earlierIssues.contains(issue)
                  || night == nights.getLast() && mergedEarlier.contains(issue))) {
            awakened.add(print);
          }
        }
      }
      assign(unassigned, night);
      firstFailed = questionsOf(night.failures.keySet());
      firstFailed.removeAll(failedBefore);
      failedBefore.addAll(firstFailed);
    }
  }

  private void register(KnownIssue issue) {
    known.put(issue.id(), issue);
    issue.fingerprints().forEach(print -> issueIds.putIfAbsent(print, issue.id()));
  }

  private List<Fingerprint> membersOf(String issue) {
    return members.computeIfAbsent(issue, _ -> new ArrayList<>());
  }

  private void assign(List<Fingerprint> unassigned, NightFailures night) {
    var causes = new CommonCause(night);
    List<List<Fingerprint>> older = List.copyOf(members.values());
    for (List<Fingerprint> group : causes.group(unassigned)) {
      List<String> ids = group.stream().map(Fingerprint::id).toList();
      int failed = night.runsOf(group).cardinality();
      String issue =
          causes
              .explaining(group, older)
              .or(() -> withMostQuestionsOf(group, older))
              .filter(_ -> failedBefore.containsAll(questionsOf(group)))
              .filter(
                  host ->
                      night.isRare(failed)
                          || failed < RARE_SHARE * night.runsOf(host).cardinality())
              .map(host -> issueIds.get(host.getFirst().id()))
              .orElse(ids.getFirst());
      if (!known.containsKey(issue)) {
        register(new KnownIssue(issue, ids, false, null, null, null));
        if (night != nights.getLast()) {
          founded.add(known.get(issue));
        }
      }
      ids.forEach(id -> issueIds.put(id, issue));
      membersOf(issue).addAll(group);
    }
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
    return prints.stream()
        .map(Fingerprint::question)
        .collect(Collectors.toCollection(HashSet::new));
  }

  /** The alarming first and the muted last; otherwise by state, and then the commonest first. */
  public List<Issue> issues() {
    Map<String, List<Fingerprint>> shown = new LinkedHashMap<>();
    members.forEach(
        (id, prints) -> shown.computeIfAbsent(shownAs(id), _ -> new ArrayList<>()).addAll(prints));
    return shown.entrySet().stream()
        .map(
            it ->
                new IssueHistory(it.getValue(), nights, awakened)
                    .describe(
                        known.get(it.getKey()),
                        mergedInto(it.getKey()),
                        hasFirstFailure(it.getKey())))
        .sorted(
            Comparator.<Issue, Boolean>comparing(issue -> !issue.alarming())
                .thenComparing(Issue::muted)
                .thenComparingInt(issue -> Issue.STATES.indexOf(issue.state()))
                .thenComparingInt(issue -> -issue.runs())
                .thenComparing(Issue::id))
        .toList();
  }

  /**
   * A stored issue may have a fingerprint that no earlier one of these nights has. What a person
   * has merged into it does not count.
   */
  private boolean hasFirstFailure(String id) {
    return members.getOrDefault(id, List.of()).stream()
        .anyMatch(print -> firstFailed.contains(print.question()));
  }

  private List<Issue.Merged> mergedInto(String id) {
    return known.values().stream()
        .filter(other -> !other.id().equals(id) && shownAs(other.id()).equals(id))
        .sorted(Comparator.comparing(KnownIssue::id))
        .map(other -> new Issue.Merged(other.id(), other.mergeNote()))
        .toList();
  }

  /** Follows merges. Two people can merge two issues into each other at once; the least id wins. */
  public String shownAs(String id) {
    List<String> path = new ArrayList<>();
    String next = id;
    while (known.containsKey(next) && !path.contains(next)) {
      path.add(next);
      next = known.get(next).mergedInto();
    }
    return path.contains(next)
        ? path.subList(path.indexOf(next), path.size()).stream().sorted().findFirst().orElseThrow()
        : path.getLast();
  }

  /** The issue that has this id or a fingerprint with it, before any merge. */
  public Optional<KnownIssue> find(String id) {
    return Optional.ofNullable(known.get(known.containsKey(id) ? id : issueIds.get(id)));
  }

  /** The id under which a failure is shown, or null if no night has it. */
  public String issueOf(Fingerprint print) {
    return find(print.id()).map(issue -> shownAs(issue.id())).orElse(null);
  }

  /** Those worth storing. The last night may yet gain runs, and then be grouped otherwise. */
  public List<KnownIssue> founded() {
    return List.copyOf(founded);
  }

  /** The oldest first. */
  public List<NightFailures> nights() {
    return nights;
  }
}
