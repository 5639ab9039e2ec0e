package io.cutcheck.view.issues;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.URLEncoder;
import java.util.List;

/**
 * The failures that have one cause, over all the nights that are kept, as of the last of them.
 *
 * @param state "new", "back", "ongoing" or "gone"
 * @param escalating whether one of its symptoms has suddenly become far commoner
 * @param alarming whether {@code --fail-on-new} fails on it
 * @param mutedBy the name of the token that muted it, or null
 * @param owners those of its questions
 * @param runs how many runs of the last night have it
 * @param firstSeen a batch's name, as {@code lastSeen} is
 * @param symptoms the commonest of the last night first
 * @param nights the oldest first
 * @param merged the issues that a person has merged into this one
 * @param openOn the lines on which it is open. In a digest that is as of before the batch
 * @param resolved whether a person has closed it, and no line has it open
 * @param anyCause whether its mute covers every failure of its questions
 * @param muteLacksRate whether no whole batch had it when it was muted, so that nothing is excused
 * @param allowance in a digest, what excuses it there; else null
 */
public record Issue(
    String id,
    String state,
    boolean escalating,
    boolean alarming,
    boolean muted,
    String note,
    String mutedBy,
    List<String> owners,
    int runs,
    String firstSeen,
    String lastSeen,
    List<Symptom> symptoms,
    List<Night> nights,
    List<Merged> merged,
    List<String> openOn,
    boolean resolved,
    boolean anyCause,
    boolean muteLacksRate,
    Allowance allowance) {
  /** The most urgent first. */
  public static final List<String> STATES = List.of("new", "back", "ongoing", "gone");

  /** Stands for the name of a batch or a run that the reader may not know. */
  public static final String HIDDEN = "(hidden)";

  /** Its address on the page at {@code site}. The suite's name may be that of a version. */
  public static String link(String site, String suite, String id) {
    return "%s/#/suites/%s/issues/%s".formatted(site, URLEncoder.encode(suite, UTF_8), id);
  }

  public Issue ownedBy(List<String> names) {
    return new Issue(
        id,
        state,
        escalating,
        alarming,
        muted,
        note,
        mutedBy,
        names,
        runs,
        firstSeen,
        lastSeen,
        symptoms,
        nights,
        merged,
        openOn,
        resolved,
        anyCause,
        muteLacksRate,
        allowance);
  }

  public Issue inState(String other) {
    return new Issue(
        id,
        other,
        escalating,
        alarming,
        muted,
        note,
        mutedBy,
        owners,
        runs,
        firstSeen,
        lastSeen,
        symptoms,
        nights,
        merged,
        openOn,
        resolved,
        anyCause,
        muteLacksRate,
        allowance);
  }

  /** As a list of issues has it, which is of no one line. */
  public Issue onLines(List<String> open, boolean isResolved) {
    return new Issue(
        id,
        state,
        escalating,
        alarming,
        muted,
        note,
        mutedBy,
        owners,
        runs,
        firstSeen,
        lastSeen,
        symptoms,
        nights,
        merged,
        open,
        isResolved,
        anyCause,
        muteLacksRate,
        null);
  }

  /**
   * The rate to which an issue's fingerprints are held together, in the question that it fails
   * most: {@code failed} of so many runs.
   *
   * @param key null if the issue has several fingerprints with an allowance
   * @param leastNoticedRuns the fewest of this batch's runs in which the issue fails the gate,
   *     however they are spread over its fingerprints; null if not even all of them are sure to
   * @param leastNoticedRate the same, as a share of the runs
   */
  public record Allowance(
      String question,
      String key,
      int failed,
      int runs,
      Integer leastNoticedRuns,
      Double leastNoticedRate) {}

  /**
   * One fingerprint.
   *
   * @param runs how many runs of the last night have it
   * @param run one that has it, from the latest night that has any, checked against {@code suite}
   * @param variant whether the last night is the first to have it, and it is too rare to be new
   */
  public record Symptom(
      String question,
      String key,
      int runs,
      String firstSeen,
      String run,
      String suite,
      boolean variant) {}

  /**
   * An issue that is open, though neither a batch nor the night before it has it.
   *
   * @param lastSeen null if that was before the nights that a gate reads
   */
  public record Dormant(String id, String lastSeen, List<String> owners, Allowance allowance) {}

  /** So many of a batch's runs had the issue. */
  public record Night(String batch, int failed, int runs) {}

  /** An issue that is shown as a part of another, and why. */
  public record Merged(String id, String note) {}
}
