package io.cutcheck.previous.catalog;

import java.util.List;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.stream.Stream;

/**
 * What a writing call means to do, as marks in the {@link MarkTable}: those that it leaves, and
 * those of the calls that it could undo, to which it yields. The factories here are the whole table
 * of which call could undo which. Calls that can't undo each other never hold each other up.
 *
 * @param yieldsOnRun more marks to yield to, from the name and batches of each run that it changes
 */
public record CallIntent(
    List<String> leaves,
    List<String> yieldsTo,
    BiFunction<String, List<String>, List<String>> yieldsOnRun,
    MeantFor meantFor) {
  /** Which runs a call may change. */
  public enum MeantFor {
    ANY_RUN,
    /** Those that there were when it was taken up, which will do if it destroys nothing. */
    RUNS_FOUND,
    /** Those that there surely were when it was sent. */
    OLDER_RUNS
  }

  private static final String RUN = "run";
  private static final String BATCH = "batch";
  private static final String SUITE = "suite";
  private static final String STORED = "stored";
  private static final String DELETED = "deleted";
  private static final String CLEARED = "cleared";
  private static final String ASKED = "asked";
  private static final String CANCELLED = "cancelled";

  /** There is one such mark, and one such record, so it never needs room. */
  static final CallIntent DRAIN = replacing("drained");

  private CallIntent(List<String> leaves, List<String> yieldsTo) {
    this(leaves, yieldsTo, (_, _) -> List.of(), MeantFor.OLDER_RUNS);
  }

  /**
   * The batch may be null. Sound uploads don't yield to each other, so they may store the same run.
   * One yields to a rejection of its name in its batch, which it would mend by joining that.
   */
  public static CallIntent upload(String run, String batch) {
    return batch == null ? storing(run, null) : storing(run, batch).yielding(rejected(batch, run));
  }

  private static CallIntent storing(String run, String batch) {
    return new CallIntent(
        marks(STORED, run, batch),
        marks(DELETED, run, batch),
        (_, _) -> List.of(),
        MeantFor.ANY_RUN);
  }

  /**
   * Telling the batch of a refused upload, which a later upload of that name may have mended.
   *
   * @param mayBeLate false for a plain upload whose client still waits. That has at most lost a
   *     race for the name, and gets its answer at once
   */
  public static CallIntent refusal(String run, String batch, boolean mayBeLate) {
    return mayBeLate ? storing(run, batch).replacingTag(run) : storing(run, batch);
  }

  /** For a refusal that goes by the run's name. */
  public CallIntent rejecting(String batch, String run) {
    return leaving(List.of(rejected(batch, run)));
  }

  /** For one that goes by a name for its logs, which may have come under any other since. */
  public CallIntent unlessMended(String batch, String logs) {
    return yielding(mended(batch, logs));
  }

  /** What an upload that is stored does to its batch's rejections. It mends those named. */
  public static CallIntent mending(String run, String batch, Set<String> names) {
    return storing(run, batch).leaving(names.stream().map(name -> mended(batch, name)).toList());
  }

  /** What an upload first writes about its batch. */
  public static CallIntent bind(String run, String batch) {
    return new CallIntent(List.of(mark(STORED, BATCH, batch)), marks(DELETED, run, batch));
  }

  /** For an upload to a batch that names no run. */
  public static CallIntent misnamed(String batch) {
    return new CallIntent(List.of(mark(STORED, BATCH, batch)), List.of(deletionOfBatch(batch)));
  }

  /** For an upload that gives a tag another value. */
  public CallIntent replacingTag(String run) {
    return yielding(mark(STORED, RUN, run));
  }

  /** For an upload that resumes a check against a version of the suite with this bare name. */
  public CallIntent resuming(String suite) {
    return new CallIntent(
        leaves, yieldsTo, (run, batches) -> checkMarks(CANCELLED, run, batches, suite), meantFor);
  }

  public static CallIntent deleteRun(String run) {
    return new CallIntent(
        List.of(deletionOf(run)), List.of(mark(STORED, RUN, run), pinMark(run, true)));
  }

  /** The deletion of all that a batch has besides its runs. */
  public static CallIntent deleteBatch(String batch) {
    return new CallIntent(List.of(deletionOfBatch(batch)), List.of(mark(STORED, BATCH, batch)));
  }

  /** The same, once no run is left that was to go. */
  public static CallIntent clearBatch(String batch) {
    return deleteBatch(batch).leaving(List.of(mark(CLEARED, BATCH, batch)));
  }

  /** Rejecting what is left of a batch, unless another deletion has got through since. */
  public static CallIntent leaveUnfinished(String batch) {
    return deleteBatch(batch).yielding(mark(CLEARED, BATCH, batch));
  }

  /** What the deletion of a batch does to one of its runs. */
  public static CallIntent removeFromBatch(String batch, String run, boolean deletes) {
    return new CallIntent(
        deletes ? marks(DELETED, run, batch) : List.of(deletionOfBatch(batch)),
        List.of(mark(STORED, RUN, run), pinMark(run, false)));
  }

  /** For a run that a later call has stored again, unless that may have been into this batch. */
  public static CallIntent releaseFromBatch(String batch, String run) {
    return deleteBatch(batch).yielding(pinMark(run, false));
  }

  public static CallIntent pin(String run, boolean pinned) {
    return new CallIntent(List.of(pinMark(run, pinned)), List.of(pinMark(run, !pinned)));
  }

  /** The subject is a suite's bare name, or {@link #subjectOf} an ad-hoc query. */
  public static CallIntent ask(String run, String subject) {
    return asking(mark(ASKED, RUN, run, subject), List.of(), subject);
  }

  public static CallIntent askBatch(String batch, String suite) {
    return asking(mark(ASKED, BATCH, batch, suite), List.of(deletionOfBatch(batch)), suite);
  }

  public static CallIntent cancel(String run, String subject) {
    return cancelling(mark(CANCELLED, RUN, run, subject), subject);
  }

  public static CallIntent cancelBatch(String batch, String suite) {
    return cancelling(mark(CANCELLED, BATCH, batch, suite), suite);
  }

  /** A run's queries share a few marks, since a read-only token may ask any number of them. */
  public static String subjectOf(CheckId query) {
    return "?" + query.key().charAt(0);
  }

  /** Storing a text, which gives the bare name a meaning only if it has none. */
  public static CallIntent storeSuite(String suite) {
    return new CallIntent(
        List.of(mark(STORED, SUITE, suite)), List.of(mark(DELETED, SUITE, suite)));
  }

  public static CallIntent editSuite(String suite) {
    String stored = mark(STORED, SUITE, suite);
    return new CallIntent(List.of(stored), List.of(stored, mark(DELETED, SUITE, suite)));
  }

  public static CallIntent deleteSuite(String suite) {
    return new CallIntent(
        List.of(mark(DELETED, SUITE, suite)), List.of(mark(STORED, SUITE, suite)));
  }

  /** Muting or unmuting. A merge changes which issue that is about. */
  public static CallIntent mute(String suite, String issue) {
    String muted = mark("muted", SUITE, suite, issue);
    return new CallIntent(List.of(muted), plus(merge(suite).leaves, List.of(muted)));
  }

  /** Merging or unmerging. */
  public static CallIntent merge(String suite) {
    return replacing(mark("merged", SUITE, suite));
  }

  /** Starting or cancelling a drain. */
  public static CallIntent drain() {
    return DRAIN;
  }

  boolean deletes() {
    return leaves.getFirst().startsWith(DELETED);
  }

  /** How full the catalog must be for this call to be refused, if it adds anything. */
  Fullness refusedFrom() {
    String mark = leaves.getFirst();
    return switch (mark.split(",")[0]) {
      case DELETED, CANCELLED, "pinned", "unpinned" -> Fullness.OVERFULL;
      default -> mark.contains(",?") ? Fullness.CROWDED : Fullness.FULL;
    };
  }

  /** The path of the run, batch or suite whose deletion leaves this mark. */
  static String deletedBy(String mark) {
    String[] words = mark.split(",");
    return switch (words[1]) {
      case RUN -> CatalogPaths.run(words[2]);
      case BATCH -> CatalogPaths.batch(words[2]);
      default -> CatalogPaths.SUITES + "/" + words[2];
    };
  }

  static String uploadOf(String run) {
    return mark(STORED, RUN, run);
  }

  static String uploadTo(String batch) {
    return mark(STORED, BATCH, batch);
  }

  static String deletionOf(String run) {
    return mark(DELETED, RUN, run);
  }

  /** That of a run which its batch's deletion has kept from being made. No call yields to it. */
  static String unmade(String run) {
    return mark(deletionOf(run), "unmade");
  }

  static String deletionOfBatch(String batch) {
    return mark(DELETED, BATCH, batch);
  }

  static boolean isDeletionOfRun(String mark) {
    return mark.startsWith(deletionOf(""));
  }

  private CallIntent leaving(List<String> more) {
    return new CallIntent(plus(leaves, more), yieldsTo, yieldsOnRun, meantFor);
  }

  private CallIntent yielding(String mark) {
    return new CallIntent(leaves, plus(yieldsTo, List.of(mark)), yieldsOnRun, meantFor);
  }

  private static String rejected(String batch, String run) {
    return mark("rejected", BATCH, batch, run);
  }

  private static String mended(String batch, String name) {
    return mark("mended", BATCH, batch, name);
  }

  /** For calls of which each could undo any other. */
  private static CallIntent replacing(String mark) {
    return new CallIntent(List.of(mark), List.of(mark));
  }

  private static CallIntent asking(String mark, List<String> yieldsTo, String subject) {
    return new CallIntent(
        List.of(mark),
        yieldsTo,
        (run, batches) -> checkMarks(CANCELLED, run, batches, subject),
        MeantFor.RUNS_FOUND);
  }

  /** An upload asks for its check too. */
  private static CallIntent cancelling(String mark, String subject) {
    return new CallIntent(
        List.of(mark),
        List.of(),
        (run, batches) ->
            plus(checkMarks(ASKED, run, batches, subject), List.of(mark(STORED, RUN, run))),
        MeantFor.OLDER_RUNS);
  }

  private static List<String> checkMarks(
      String verb, String run, List<String> batches, String subject) {
    return plus(
        List.of(mark(verb, RUN, run, subject)),
        batches.stream().map(batch -> mark(verb, BATCH, batch, subject)).toList());
  }

  private static List<String> marks(String verb, String run, String batch) {
    return plus(
        List.of(mark(verb, RUN, run)),
        batch == null ? List.of() : List.of(mark(verb, BATCH, batch)));
  }

  private static String pinMark(String run, boolean pinned) {
    return mark(pinned ? "pinned" : "unpinned", RUN, run);
  }

  private static String mark(String... words) {
    return String.join(",", words);
  }

  private static List<String> plus(List<String> some, List<String> more) {
    return Stream.concat(some.stream(), more.stream()).toList();
  }
}
