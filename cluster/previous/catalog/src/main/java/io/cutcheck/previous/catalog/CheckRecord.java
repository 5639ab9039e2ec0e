package io.cutcheck.previous.catalog;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonInclude;
import io.cutcheck.cluster.common.Blob;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * One run against one suite or ad-hoc query. A search's checkpoint is kept as a finished record
 * that has nothing but its file, so that it is replicated, repaired and expired like a report.
 *
 * @param question for an ad-hoc query, a suite of that one query; otherwise null
 * @param claim null once no verdict is running
 * @param file the report with the verdicts that are final so far, or null if there are none, or if
 *     every copy was lost and it is being computed again
 * @param statuses a letter for each verdict in that file, so that summaries need not open it
 * @param warned whether the run itself has warnings
 * @param partlyConfirmed the places of the verdicts that the checker did not confirm in full
 * @param peaks by their places, the values of the verdicts that are measured
 * @param turns how often it was cancelled or resumed, which tells the later of two copies; null
 *     once an older version, which does not count, has written the record
 * @param engine the one that gave all its final verdicts; null if there were several, or once an
 *     older version has written the record
 */
public record CheckRecord(
    String question,
    JobClaim claim,
    Blob file,
    String statuses,
    boolean warned,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) List<Integer> partlyConfirmed,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) Map<Integer, Long> peaks,
    Integer turns,
    String engine) {
  /** The letter of a cancelled verdict, which the file shows as running. */
  public static final char CANCELLED = 'c';

  /** The letter of a question on which the tool failed. The file has the error. */
  public static final char FAILED = 'f';

  public CheckRecord {
    partlyConfirmed = partlyConfirmed == null ? List.of() : List.copyOf(partlyConfirmed);
    peaks = peaks == null ? Map.of() : Collections.unmodifiableMap(new TreeMap<>(peaks));
  }

  public CheckRecord(
      String question,
      JobClaim claim,
      Blob file,
      String statuses,
      boolean warned,
      List<Integer> partlyConfirmed,
      Map<Integer, Long> peaks) {
    this(question, claim, file, statuses, warned, partlyConfirmed, peaks, 0, null);
  }

  public CheckRecord(String question, JobClaim claim, Blob file, String statuses, boolean warned) {
    this(question, claim, file, statuses, warned, List.of(), Map.of());
  }

  public static CheckRecord pending(String question, JobClaim claim) {
    return new CheckRecord(question, claim, null, "", false);
  }

  public static CheckRecord checkpoint(Blob file) {
    return new CheckRecord(null, null, file, "", false);
  }

  /** Whether no job is left to do. */
  public boolean finished() {
    return claim == null;
  }

  /** How many of its verdicts are final: not running, cancelled or failed. */
  public int finalVerdicts() {
    return (int) statuses.chars().filter(letter -> "rRcCf".indexOf(letter) < 0).count();
  }

  public boolean hasCancelledVerdicts() {
    return statuses.indexOf(CANCELLED) >= 0;
  }

  /** Whether asking again would do more: resume what was cancelled, or retry what failed. */
  @JsonIgnore
  public boolean isResumable() {
    return hasCancelledVerdicts() || statuses.indexOf(FAILED) >= 0;
  }

  /** Whether no verdict will ever change. */
  @JsonIgnore
  public boolean isFinal() {
    return finished() && !isResumable();
  }

  /** As if it had only just been asked, by nobody in particular, or had been cancelled at once. */
  CheckRecord withoutVerdicts() {
    return finished() && hasCancelledVerdicts()
        ? pending(null, null).withStatuses(String.valueOf(CANCELLED).repeat(statuses.length()))
        : pending(null, new JobClaim("", JobOrigin.BACKGROUND, 0, null));
  }

  public CheckRecord withStatuses(String letters) {
    return new CheckRecord(
        question, claim, file, letters, warned, partlyConfirmed, peaks, turns, engine);
  }

  public CheckRecord with(JobClaim changed) {
    return new CheckRecord(
        question, changed, file, statuses, warned, partlyConfirmed, peaks, turns, engine);
  }

  public CheckRecord decidedBy(String name) {
    return new CheckRecord(
        question, claim, file, statuses, warned, partlyConfirmed, peaks, turns, name);
  }

  /** As it is to be stored in place of the old record. */
  CheckRecord following(CheckRecord old) {
    Integer counted = null;
    if (old.turns != null && turns != null) {
      int turned = hasCancelledVerdicts() == old.hasCancelledVerdicts() ? 0 : 1;
      counted = Math.max(turns, old.turns + turned);
    }
    return new CheckRecord(
        question, claim, file, statuses, warned, partlyConfirmed, peaks, counted, engine);
  }

  /** Whether it has a cancellation or resumption that the other lacks, and can be given. */
  boolean hasTurnedSince(CheckRecord other) {
    return turns != null
        && other.turns != null
        && turns > other.turns
        && hasCancelledVerdicts() != other.hasCancelledVerdicts()
        && (finalVerdicts() >= other.finalVerdicts()
            || hasCancelledVerdicts() && finished() && other.file != null && other.isOpen())
        && !other.isFinal();
  }

  /** Whether it has counted cancellations that the other has lost, even if they were undone. */
  boolean hasMoreTurnsThan(CheckRecord other) {
    return turns != null && other.turns != null && turns > other.turns && !other.isFinal();
  }

  /** Only what tells whether another copy is behind it. */
  CheckRecord outline() {
    JobClaim anyone = finished() ? null : new JobClaim("", JobOrigin.BACKGROUND, 0, null);
    return new CheckRecord(null, anyone, null, statuses, false, null, null, turns, null);
  }

  private boolean isOpen() {
    return !finished() && statuses.indexOf('r') >= 0;
  }

  /** What this saved copy makes of a record that is behind it. That loses no verdict. */
  CheckRecord restoredOver(CheckRecord known) {
    if (finalVerdicts() >= known.finalVerdicts()) {
      return this;
    }
    String open = "r".repeat(Math.max(0, statuses.length() - known.statuses.length()));
    return known.withStatuses((known.statuses + open).replace('r', CANCELLED)).with(null);
  }
}
