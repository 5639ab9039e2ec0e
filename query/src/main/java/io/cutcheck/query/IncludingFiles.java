package io.cutcheck.query;

import io.cutcheck.query.QuestionTable.FileSettings;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The {@code skew} and {@code unset} that a file's questions get from the files that include it. A
 * file without questions can only mean them for those. Any other keeps them to itself, except that
 * a question about order always gets the bound, without which it would pass falsely.
 */
final class IncludingFiles {
  private record Includer(
      Path file, Set<Path> below, FileSettings settings, boolean hasQuestions) {}

  /** Each comes after those that it includes. */
  private final List<Includer> includers = new ArrayList<>();

  void add(Path file, Set<Path> below, FileSettings settings, boolean hasQuestions) {
    if (!below.isEmpty()) {
      includers.add(new Includer(file, below, settings, hasQuestions));
    }
  }

  /** A file's settings with the names that are declared for it. The outermost type wins. */
  FileSettings withUnset(Path file, FileSettings own) {
    Map<String, UnsetType> unset = new HashMap<>(own.unset());
    includers.stream()
        .filter(it -> !it.hasQuestions && it.below.contains(file))
        .forEach(it -> unset.putAll(it.settings.unset()));
    return new FileSettings(own.path(), Map.copyOf(unset), own.skew());
  }

  /** The nearest bound for a question of this file that has none. */
  ClockSkew skewOf(Question question, Path file) throws SuiteError {
    boolean aboutOrder =
        question
            .query()
            .predicate()
            .contains(it -> it instanceof Expr.Before || it instanceof Tabular.NotLinearizable);
    List<Includer> nearest = new ArrayList<>();
    for (Includer includer : includers) {
      if (includer.settings.skew().isPresent()
          && includer.below.contains(file)
          && (aboutOrder || !includer.hasQuestions)
          && Lists.none(nearest, nearer -> includer.below.contains(nearer.file))) {
        nearest.add(includer);
        if (!includer.settings.skew().equals(nearest.getFirst().settings.skew())) {
          throw new SuiteError(
              "%s: %s and %s disagree on its skew; keep one of the two"
                  .formatted(question.name(), nearest.getFirst().file, includer.file));
        }
      }
    }
    return nearest.isEmpty()
        ? ClockSkew.UNBOUNDED
        : nearest.getFirst().settings.skew().orElseThrow();
  }
}
