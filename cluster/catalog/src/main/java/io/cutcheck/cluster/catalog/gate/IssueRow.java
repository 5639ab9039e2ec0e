package io.cutcheck.cluster.catalog.gate;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.cutcheck.cluster.catalog.call.Setting;
import java.time.Instant;
import java.util.List;

/**
 * What keeps an issue's id the same, and what people have said of it.
 *
 * @param fingerprints those that belong to it. That names a failure, and excuses none
 * @param mute its value is null unless the issue is muted
 * @param merge its value is null unless the issue is shown as a part of another
 */
public record IssueRow(
    String id, List<String> fingerprints, Setting<Mute> mute, Setting<Merge> merge) {

  /**
   * A person's excuse for these failures, and no others.
   *
   * @param note may be null
   * @param unratedSince when an older version stored it, with no failures; null once it has them
   * @param author the name of the token that made it; null if that is not known
   * @param anyCause whether each failure stands for all those of its question
   * @param bounded whether 4.0 or later made it, under the gate's bound on false alarms
   */
  public record Mute(
      String note,
      List<MutedFailure> failures,
      Instant unratedSince,
      String author,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean anyCause,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean bounded) {
    /** One of an older version, whose author is not known. */
    public Mute(String note, List<MutedFailure> failures, Instant unratedSince) {
      this(note, failures, unratedSince, null, false, false);
    }
  }

  /**
   * One fingerprint of one wording of its question, which {@code failed} of so many runs had.
   *
   * @param line whose rate it is; null for the rate where no line has had the issue
   * @param guessed whether the line had yet to be asked this wording
   * @param shortBatch not zero if 3.1 has taken the rate from a short batch
   */
  public record MutedFailure(
      String question,
      String wording,
      String key,
      int failed,
      int runs,
      String line,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean guessed,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) long shortBatch) {
    /** One whose rate was measured. */
    public MutedFailure(
        String question, String wording, String key, int failed, int runs, String line) {
      this(question, wording, key, failed, runs, line, false, 0);
    }

    public static MutedFailure of(Bug bug, Rate rate, String line) {
      return new MutedFailure(
          bug.question(), bug.wording(), bug.key(), rate.failed(), rate.runs(), line);
    }

    /** Says that nothing is muted on the line, which would otherwise get the general rates. */
    public static MutedFailure noneOn(String line) {
      return new MutedFailure("", "", "", 0, 0, line);
    }

    public Bug bug() {
      return new Bug(question, wording, key);
    }

    public Rate rate() {
      return new Rate(failed, runs);
    }

    public MutedFailure at(Rate rate) {
      return new MutedFailure(
          question, wording, key, rate.failed(), rate.runs(), line, guessed, shortBatch);
    }
  }

  /**
   * A person's word that two issues have one cause.
   *
   * @param note may be null
   * @param fingerprints those that both had then, of which alone that was said. An older version
   *     stored none, and its word counts for the two that founded the issues
   */
  public record Merge(String into, String note, List<String> fingerprints) {
    public Merge {
      fingerprints = fingerprints == null ? List.of() : List.copyOf(fingerprints);
    }

    /** One of an older version. */
    public Merge(String into, String note) {
      this(into, note, List.of());
    }
  }

  /** As it is before any client has set it. The mute and the merge may be null. */
  public static IssueRow of(String id, List<String> fingerprints, Mute mute, Merge merge) {
    return new IssueRow(id, fingerprints, Setting.initially(mute), Setting.initially(merge));
  }
}
