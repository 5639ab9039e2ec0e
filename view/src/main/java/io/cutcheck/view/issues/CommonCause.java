package io.cutcheck.view.issues;

import io.cutcheck.view.issues.Subjects.Likeness;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * Decides which of one night's failures have a cause in common. Some failures are put down to
 * others if they happen only in runs that have those others, and either that would be unlikely by
 * chance or their reasons are mostly alike. Among failures that are all new a mistake hides
 * nothing, so little likeness is enough. To be put down to a known issue takes more.
 */
public record CommonCause(NightFailures night) {
  private static final double LEAST_SHARE_OF_RUNS = 0.95;
  private static final double CHANCE = 0.01;
  private static final double LEAST_SHARE_RELATED = 0.5;

  /**
   * The fingerprints in groups of one cause, each led by its commonest. Those of one question stay
   * together, since a bug tips a question in several ways, unless another group explains only some.
   */
  public List<List<Fingerprint>> group(Collection<Fingerprint> prints) {
    List<List<Fingerprint>> questions =
        prints.stream()
            .sorted(
                Comparator.<Fingerprint>comparingInt(it -> -night.count(it))
                    .thenComparing(Fingerprint::key))
            .collect(
                Collectors.groupingBy(Fingerprint::question, TreeMap::new, Collectors.toList()))
            .values()
            .stream()
            .sorted(Comparator.comparingInt(question -> -runs(question)))
            .toList();
    List<List<Fingerprint>> groups = new ArrayList<>();
    for (List<Fingerprint> question : questions) {
      Likeness enough =
          night.isRare(runs(question)) ? Likeness.SORT_OF_PROCESS : Likeness.PROCESS_OR_VARIABLE;
      Optional<List<Fingerprint>> ofAll = explaining(question, groups, enough);
      List<Fingerprint> unexplained = new ArrayList<>();
      for (Fingerprint print : question) {
        ofAll
            .or(
                () ->
                    groups.stream()
                        .filter(group -> isNoCoincidence(group, List.of(print)))
                        .findFirst())
            .orElse(unexplained)
            .add(print);
      }
      if (!unexplained.isEmpty()) {
        groups.add(unexplained);
      }
    }
    return groups;
  }

  /** Of the known issues that explain these failures, the one with the fewest runs. */
  public Optional<List<Fingerprint>> explaining(
      List<Fingerprint> effects, List<List<Fingerprint>> groups) {
    return explaining(effects, groups, Likeness.PROCESS_AND_VARIABLE);
  }

  private Optional<List<Fingerprint>> explaining(
      List<Fingerprint> effects, List<List<Fingerprint>> groups, Likeness enough) {
    return groups.stream()
        .filter(
            group ->
                isNoCoincidence(group, effects)
                    || covers(group, effects) && isRelated(group, effects, enough))
        .min(Comparator.comparingInt(this::runs));
  }

  private boolean covers(List<Fingerprint> causes, List<Fingerprint> effects) {
    return runsWithBoth(causes, effects) >= LEAST_SHARE_OF_RUNS * runs(effects);
  }

  private boolean isNoCoincidence(List<Fingerprint> causes, List<Fingerprint> effects) {
    double share = (double) runs(causes) / night.runs;
    return covers(causes, effects)
        && Binomial.tail(runsWithBoth(causes, effects), runs(effects), share) < CHANCE;
  }

  private int runsWithBoth(List<Fingerprint> causes, List<Fingerprint> effects) {
    BitSet both = night.runsOf(effects);
    both.and(night.runsOf(causes));
    return both.cardinality();
  }

  private boolean isRelated(List<Fingerprint> causes, List<Fingerprint> effects, Likeness enough) {
    List<Fingerprint> compared =
        effects.stream().filter(it -> night.failures.get(it).isCompared).toList();
    double least = LEAST_SHARE_RELATED * runs(compared);
    return !compared.isEmpty()
        && causes.stream()
            .map(Fingerprint::question)
            .distinct()
            .anyMatch(
                question ->
                    compared.stream()
                            .map(night.failures::get)
                            .mapToInt(it -> it.runsAtLeast(enough, question))
                            .sum()
                        >= least);
  }

  private int runs(List<Fingerprint> prints) {
    return night.runsOf(prints).cardinality();
  }
}
