package io.cutcheck.view.issues;

import io.cutcheck.view.issues.Subjects.Likeness;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Decides which of one night's failures have a cause in common. Some failures are put down to
 * others if they happen only in runs that have those others, and either that would be unlikely by
 * chance or their reasons are mostly alike. Among failures that are all new a mistake hides
 * nothing, so little likeness is enough. To be put down to a known issue takes more.
 */
public final class CommonCause {
  private static final double LEAST_SHARE_OF_RUNS = 0.95;
  private static final double CHANCE = 0.01;
  private static final double LEAST_SHARE_RELATED = 0.5;

  /** Some fingerprints, with their runs and questions, which are worked out once. */
  private final class Group {
    private final List<Fingerprint> prints;
    private final BitSet runs;
    private final Set<String> questions = new HashSet<>();
    private int size;

    Group(List<Fingerprint> prints) {
      this.prints = prints;
      runs = night.runsOf(prints);
      size = runs.cardinality();
      prints.forEach(it -> questions.add(it.question()));
    }

    void add(Fingerprint print) {
      prints.add(print);
      runs.or(night.failures.get(print).runs);
      size = runs.cardinality();
      questions.add(print.question());
    }
  }

  private final NightFailures night;

  /** By identity, the known issues that failures have been held against. */
  private final Map<List<Fingerprint>, Group> known = new IdentityHashMap<>();

  public CommonCause(NightFailures night) {
    this.night = night;
  }

  public NightFailures night() {
    return night;
  }

  /**
   * The fingerprints in groups of one cause, each led by its commonest. Those of one question stay
   * together, since a bug tips a question in several ways, unless another group explains only some.
   */
  public List<List<Fingerprint>> group(Collection<Fingerprint> prints) {
    List<Group> questions =
        prints.stream()
            .sorted(
                Comparator.<Fingerprint>comparingInt(it -> -night.count(it))
                    .thenComparing(Fingerprint::key))
            .collect(
                Collectors.groupingBy(Fingerprint::question, TreeMap::new, Collectors.toList()))
            .values()
            .stream()
            .map(Group::new)
            .sorted(Comparator.comparingInt(question -> -question.size))
            .toList();
    List<Group> groups = new ArrayList<>();
    for (Group question : questions) {
      Likeness enough =
          night.isRare(question.size) ? Likeness.SORT_OF_PROCESS : Likeness.PROCESS_OR_VARIABLE;
      Optional<Group> ofAll = explaining(question, groups.stream(), enough);
      var unexplained = new Group(new ArrayList<>());
      for (Fingerprint print : question.prints) {
        var one = new Group(List.of(print));
        ofAll
            .or(
                () ->
                    groups.stream()
                        .filter(it -> covers(it, one) && isUnlikely(it, one))
                        .findFirst())
            .orElse(unexplained)
            .add(print);
      }
      if (!unexplained.prints.isEmpty()) {
        groups.add(unexplained);
      }
    }
    return groups.stream().map(it -> it.prints).toList();
  }

  /** Of the known issues that explain these failures, the one with the fewest runs. */
  public Optional<List<Fingerprint>> explaining(
      List<Fingerprint> effects, List<List<Fingerprint>> issues) {
    Stream<Group> groups = issues.stream().map(it -> known.computeIfAbsent(it, Group::new));
    return explaining(new Group(effects), groups, Likeness.PROCESS_AND_VARIABLE)
        .map(it -> it.prints);
  }

  private Optional<Group> explaining(Group effects, Stream<Group> groups, Likeness enough) {
    return groups
        .filter(it -> covers(it, effects))
        .filter(it -> isUnlikely(it, effects) || isRelated(it, effects.prints, enough))
        .min(Comparator.comparingInt(it -> it.size));
  }

  private static boolean covers(Group causes, Group effects) {
    return causes.runs.intersects(effects.runs)
        && runsWithBoth(causes, effects) >= LEAST_SHARE_OF_RUNS * effects.size;
  }

  private boolean isUnlikely(Group causes, Group effects) {
    double share = (double) causes.size / night.runs;
    return Binomial.tail(runsWithBoth(causes, effects), effects.size, share) < CHANCE;
  }

  private static int runsWithBoth(Group causes, Group effects) {
    BitSet both = (BitSet) effects.runs.clone();
    both.and(causes.runs);
    return both.cardinality();
  }

  private boolean isRelated(Group causes, List<Fingerprint> effects, Likeness enough) {
    List<Fingerprint> compared =
        effects.stream().filter(it -> night.failures.get(it).isCompared).toList();
    double least = LEAST_SHARE_RELATED * night.runsOf(compared).cardinality();
    return !compared.isEmpty()
        && causes.questions.stream()
            .anyMatch(
                question ->
                    compared.stream()
                            .map(night.failures::get)
                            .mapToInt(it -> it.runsAtLeast(enough, question))
                            .sum()
                        >= least);
  }
}
