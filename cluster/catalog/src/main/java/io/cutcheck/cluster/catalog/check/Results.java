package io.cutcheck.cluster.catalog.check;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import java.util.Map;

/**
 * What summaries need of a report.
 *
 * @param statuses a letter for each verdict, a capital if it has warnings: h, n, a, m, i and x are
 *     final; r is running, c cancelled and f failed
 * @param warned whether the run itself has warnings
 * @param partlyConfirmed the places of the verdicts that the checker did not confirm in full
 * @param peaks by their places, the values of the verdicts that are measured
 * @param unknownStrings by their places, the hashes of the warnings of those verdicts that only
 *     warn of strings or labels that the run lacks
 */
public record Results(
    String statuses,
    boolean warned,
    List<Integer> partlyConfirmed,
    Map<Integer, Long> peaks,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) Map<Integer, List<Integer>> unknownStrings) {
  public static final char RUNNING = 'r';
  public static final char CANCELLED = 'c';
  public static final char FAILED = 'f';

  public Results {
    unknownStrings = unknownStrings == null ? Map.of() : unknownStrings;
  }

  /** Of which each warning counts by itself. */
  public Results(
      String statuses, boolean warned, List<Integer> partlyConfirmed, Map<Integer, Long> peaks) {
    this(statuses, warned, partlyConfirmed, peaks, Map.of());
  }

  public static Results running(int questions) {
    return new Results(String.valueOf(RUNNING).repeat(questions), false, List.of(), Map.of());
  }

  public static boolean isFinal(int letter) {
    return "rcf".indexOf(Character.toLowerCase(letter)) < 0;
  }

  public boolean any(char letter) {
    return statuses.chars().anyMatch(each -> Character.toLowerCase(each) == letter);
  }

  public boolean anyFinal() {
    return statuses.chars().anyMatch(Results::isFinal);
  }

  public boolean allFinal() {
    return statuses.chars().allMatch(Results::isFinal);
  }

  public Results withStatuses(String letters) {
    return new Results(letters, warned, partlyConfirmed, peaks, unknownStrings);
  }

  public Results withPeaks(Map<Integer, Long> values) {
    return new Results(statuses, warned, partlyConfirmed, values, unknownStrings);
  }

  public Results cancelled() {
    return replacing(RUNNING, CANCELLED);
  }

  public Results failed() {
    return replacing(RUNNING, FAILED);
  }

  public Results retried() {
    return replacing(FAILED, RUNNING);
  }

  public Results reopened() {
    return retried().replacing(CANCELLED, RUNNING);
  }

  private Results replacing(char old, char letter) {
    return withStatuses(statuses.replace(old, letter).replace(Character.toUpperCase(old), letter));
  }
}
