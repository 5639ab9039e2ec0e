package io.cutcheck.cluster.gate.decision;

import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.cluster.gate.SuiteSource;
import io.cutcheck.cluster.gate.batch.BatchHead;
import io.cutcheck.query.Question;
import io.cutcheck.view.digest.BatchDigest;
import io.cutcheck.view.issues.Fingerprint;
import io.cutcheck.view.issues.Issue;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** By each question's name, its owner, which may be empty. */
public record QuestionOwners(Map<String, String> byQuestion) {
  static QuestionOwners of(BatchDigest digest) {
    return new QuestionOwners(
        digest.queries().stream()
            .collect(Collectors.toMap(BatchDigest.Row::name, BatchDigest.Row::owner)));
  }

  /** As the latest batch that asked each has it. A pull request can't hand a question over. */
  public static QuestionOwners ofLatest(
      String suite, List<BatchHead> oldestFirst, SuiteSource suites, NightComparison issues)
      throws Unavailable, InterruptedException {
    Set<String> wanted =
        issues.members().values().stream()
            .flatMap(List::stream)
            .map(Fingerprint::question)
            .collect(Collectors.toSet());
    var versions =
        oldestFirst.reversed().stream()
            .sorted(Comparator.comparing(head -> head.row().declared().base() != null))
            .flatMap(head -> head.versionsOf(suite).stream())
            .map(BatchHead.Version::exact)
            .distinct()
            .iterator();
    var owners = new HashMap<String, String>();
    while (versions.hasNext() && !owners.keySet().containsAll(wanted)) {
      for (Question question : suites.suite(versions.next()).questions()) {
        owners.putIfAbsent(question.name(), question.notes().owner());
      }
    }
    return new QuestionOwners(owners);
  }

  /** It goes by all of an issue's fingerprints, since its symptoms are only the commonest. */
  public List<Issue> assign(List<Issue> issues, NightComparison from) {
    Map<String, List<Fingerprint>> members = from.members();
    return issues.stream().map(issue -> issue.ownedBy(ownersOf(members.get(issue.id())))).toList();
  }

  List<String> ownersOf(List<Fingerprint> prints) {
    return prints.stream()
        .map(print -> byQuestion.getOrDefault(print.question(), ""))
        .filter(owner -> !owner.isEmpty())
        .distinct()
        .sorted()
        .toList();
  }
}
