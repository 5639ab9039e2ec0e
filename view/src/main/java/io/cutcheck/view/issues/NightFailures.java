package io.cutcheck.view.issues;

import io.cutcheck.view.issues.Subjects.Likeness;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Which runs of one batch failed in which way. It takes a bit for each run and fingerprint, so that
 * a node can keep those of all its nights. It does not change once all runs are added.
 */
public final class NightFailures {
  /** Beyond this many, the further keys of a question count as one, which nothing excuses. */
  private static final int MOST_FINGERPRINTS = 8192;

  /** Only so many are compared with their runs' other failures, which takes most of the memory. */
  private static final int MOST_COMPARED = 2048;

  private static final int FEWEST_RUNS = 3;

  /** One failed verdict. */
  public record Failure(Fingerprint fingerprint, Subjects subjects) {}

  /** The runs that have one fingerprint. */
  static final class Occurrences {
    final BitSet runs = new BitSet();
    final String example;

    /** The version that the example was checked against. */
    final String suite;

    /** By another question and a likeness, in how many of these runs that fails too, so alike. */
    private final Map<String, int[]> alike = new HashMap<>();

    final boolean isCompared;

    /** How many of these runs have failed its question in another way first. */
    private int further;

    Occurrences(String example, String suite, boolean isCompared) {
      this.isCompared = isCompared;
      this.suite = suite;
      this.example = example;
    }

    int runsAtLeast(Likeness least, String question) {
      return Arrays.stream(alike.getOrDefault(question, new int[0])).skip(least.ordinal()).sum();
    }
  }

  final Map<Fingerprint, Occurrences> failures = new LinkedHashMap<>();

  private final String batch;
  private final String suite;
  int runs;
  private int unread;

  /** The suite goes by the name of the version that this batch was checked against. */
  public NightFailures(String batch, String suite) {
    this.batch = batch;
    this.suite = suite;
  }

  /** Adds a run with its failures, of which a key is null if its report is not yet read. */
  public void add(String run, List<Failure> ofRun) {
    add(run, ofRun, Map.of());
  }

  /** The same, with the version that found each failure, where that may be another. */
  public void add(String run, List<Failure> ofRun, Map<Fingerprint, String> versions) {
    Set<String> questions = new HashSet<>();
    for (Failure failure : ofRun) {
      Fingerprint print = failure.fingerprint;
      if (print.key() == null) {
        unread++;
        continue;
      }
      if (failures.size() >= MOST_FINGERPRINTS && !failures.containsKey(print)) {
        print = print.withOtherReasons();
      }
      String version = versions.getOrDefault(failure.fingerprint, suite);
      boolean hasRoom = failures.size() < MOST_COMPARED;
      Occurrences found =
          failures.computeIfAbsent(print, _ -> new Occurrences(run, version, hasRoom));
      boolean isFirst = questions.add(print.question());
      found.further += isFirst || found.runs.get(runs) ? 0 : 1;
      found.runs.set(runs);
      for (Failure other : found.isCompared ? ofRun : List.<Failure>of()) {
        int[] counts =
            found.alike.computeIfAbsent(
                other.fingerprint.question(), _ -> new int[Likeness.values().length]);
        counts[other.subjects.likeness(failure.subjects).ordinal()]++;
      }
    }
    runs++;
  }

  public String batch() {
    return batch;
  }

  /** The ways in which its runs failed, in the order in which they were added. */
  public List<Fingerprint> fingerprints() {
    return List.copyOf(failures.keySet());
  }

  /** A run that has the fingerprint. */
  public String example(Fingerprint print) {
    return failures.get(print).example;
  }

  /** The version that found the fingerprint in its {@link #example}. */
  public String exampleVersion(Fingerprint print) {
    return failures.get(print).suite;
  }

  /** How many failures are left out because their reports are not yet read. */
  public int unread() {
    return unread;
  }

  /** How many of the batch's runs were checked. */
  public int runs() {
    return runs;
  }

  /** Whether so many runs are too few to go by: fewer than three, unless the night is tiny. */
  public boolean isRare(int failed) {
    return isRare(failed, runs);
  }

  /** The same, in a night of so many runs. */
  public static boolean isRare(int failed, int runs) {
    return failed < Math.min(FEWEST_RUNS, Math.ceilDiv(runs, 2));
  }

  public int count(Fingerprint print) {
    return failures.containsKey(print) ? failures.get(print).runs.cardinality() : 0;
  }

  /** In how many runs it is a further cause. Without those, a question's counts add up. */
  public int countAsFurther(Fingerprint print) {
    return failures.get(print).further;
  }

  /** The runs that have any of these. */
  public BitSet runsOf(Iterable<Fingerprint> prints) {
    BitSet union = new BitSet();
    for (Fingerprint print : prints) {
      if (failures.containsKey(print)) {
        union.or(failures.get(print).runs);
      }
    }
    return union;
  }
}
