package io.cutcheck.cli.output;

import io.cutcheck.cli.ExitCode;
import io.cutcheck.cli.TextFormat;
import io.cutcheck.view.issues.Fingerprint;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Keeps a JUnit file readable and within the 30 MB that GitLab takes, whatever the number of runs.
 * Cases that are not listed one by one are counted in one case for each question and outcome.
 */
public final class JUnitCases {
  static final String ALL_RUNS = "all runs";

  /** Beyond a few screens of them, passes only hide the rest. */
  private static final int MOST_LISTED_VERDICTS = 250;

  private static final int MOST_OF_A_KIND = 200;
  private static final int MOST_BYTES = 3 << 20;
  private static final int MOST_NAMES = 20;
  private static final int MOST_KINDS = 4096;

  private static final class Group {
    private final JUnitCase first;
    private final List<String> names = new ArrayList<>();
    private final Set<Fingerprint> prints = new LinkedHashSet<>();
    private int runs;
    private long millis;

    Group(JUnitCase first) {
      this.first = first;
    }

    void add(JUnitCase one) {
      runs++;
      prints.addAll(one.prints());
      millis += one.millis();
      if (names.size() < MOST_NAMES) {
        names.add(one.run());
      }
    }

    /** It is excused only if all of its failures are. */
    JUnitCase asCase(String title, Predicate<Fingerprint> isExcused) {
      Fingerprint print =
          prints.stream()
              .filter(isExcused.negate())
              .findFirst()
              .or(() -> prints.stream().findFirst())
              .orElse(null);
      String count = TextFormat.count(runs, "run");
      String text =
          first.code() == ExitCode.OK
              ? "as expected in " + count
              : "in %s more: %s%s"
                  .formatted(count, String.join(", ", names), runs > names.size() ? ", ..." : "");
      List<String> lines =
          print == null
              ? List.of(text)
              : List.of((prints.size() > 1 ? print.withOtherReasons() : print).key(), text);
      return first
          .failingAs(Stream.ofNullable(print).toList())
          .standingFor(ALL_RUNS, title, millis, lines);
    }
  }

  private final boolean listsPasses;
  private final List<JUnitCase> listed = new ArrayList<>();
  private final Map<List<Object>, Integer> counts = new HashMap<>();
  private final Map<List<Object>, Group> groups = new LinkedHashMap<>();
  private long bytes;

  /** For so many verdicts in all. */
  public JUnitCases(long verdicts) {
    listsPasses = verdicts <= MOST_LISTED_VERDICTS;
  }

  public void add(JUnitCase found) {
    boolean isOneTooMany = counts.size() >= MOST_KINDS && !counts.containsKey(kind(found));
    JUnitCase one = isOneTooMany ? found.withOtherReasons() : found;
    int ofItsKind = counts.merge(kind(one), 1, Integer::sum);
    if ((listsPasses || one.code() != ExitCode.OK && ofItsKind <= MOST_OF_A_KIND)
        && bytes < MOST_BYTES) {
      bytes += one.bytes();
      listed.add(found);
    } else {
      groups.computeIfAbsent(kind(one), _ -> new Group(found)).add(found);
    }
  }

  private static List<Object> kind(JUnitCase one) {
    return Arrays.asList(one.name(), one.code(), one.ifExcused(), one.prints());
  }

  /** No two have the same run and name. */
  public List<JUnitCase> all(Predicate<Fingerprint> isExcused) {
    var all = new ArrayList<>(listed);
    var titles = new HashMap<String, Integer>();
    for (Group group : groups.values()) {
      String name = group.first.name();
      all.add(
          group.asCase(
              group.first.code() == ExitCode.OK
                  ? name
                  : "%s (further runs, %d)".formatted(name, titles.merge(name, 1, Integer::sum)),
              isExcused));
    }
    return all;
  }
}
