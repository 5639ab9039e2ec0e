package io.cutcheck.query;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Which questions' failures follow from which others', as {@code follows_from} states it.
 *
 * @param leaders by question, those that it follows from; questions without any may be left out
 */
public record Consequences(Map<String, List<String>> leaders) {
  /** The key in a suite, and in a verdict's details. */
  public static final String KEY = "follows_from";

  public static Consequences of(List<Question> questions) {
    Map<String, List<String>> leaders = new HashMap<>();
    questions.forEach(it -> leaders.put(it.name(), it.notes().followsFrom()));
    return new Consequences(leaders);
  }

  /**
   * The question to whose failure that of this one belongs: itself, unless one that it follows from
   * has failed too.
   */
  public String origin(String question, Predicate<String> hasFailed) {
    Set<String> seen = new HashSet<>();
    String origin = question;
    // Only an edited report can have a cycle.
    while (seen.add(origin)) {
      origin = leadersOf(origin).stream().filter(hasFailed).findFirst().orElse(origin);
    }
    return origin;
  }

  private List<String> leadersOf(String question) {
    return leaders.getOrDefault(question, List.of());
  }

  /** Refuses a name that is no question's, and a cycle. */
  static void requireSound(List<Question> questions) throws SuiteError {
    Consequences all = of(questions);
    Set<String> sound = new HashSet<>();
    for (Question question : questions) {
      for (String leader : question.notes().followsFrom()) {
        if (!all.leaders.containsKey(leader)) {
          throw new SuiteError(
              "%s: %s names %s, which is no question%s"
                  .formatted(
                      question.name(),
                      KEY,
                      Json.quote(leader),
                      SpellingHint.among(leader, all.leaders.keySet())));
        }
      }
      all.requireNoCycleFrom(question.name(), sound);
    }
  }

  /** A depth-first search without recursion, since a chain may be as long as the suite. */
  private void requireNoCycleFrom(String start, Set<String> sound) throws SuiteError {
    var path = new LinkedHashSet<>(List.of(start));
    Map<String, Iterator<String>> untried = new HashMap<>();
    while (!path.isEmpty()) {
      var rest = untried.computeIfAbsent(path.getLast(), it -> leadersOf(it).iterator());
      Optional<String> next = rest.hasNext() ? Optional.of(rest.next()) : Optional.empty();
      if (next.isEmpty()) {
        sound.add(path.removeLast());
      } else if (!sound.contains(next.get()) && !path.add(next.get())) {
        List<String> cycle = path.stream().dropWhile(it -> !it.equals(next.get())).toList();
        throw new SuiteError(
            "%s: %s makes a cycle: %s -> %1$s; remove one link"
                .formatted(next.get(), KEY, String.join(" -> ", cycle)));
      }
    }
  }
}
