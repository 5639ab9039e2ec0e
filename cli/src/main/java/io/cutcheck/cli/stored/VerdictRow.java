package io.cutcheck.cli.stored;

import io.cutcheck.cluster.gate.batch.VerdictPage;
import io.cutcheck.query.Expectation;
import io.cutcheck.query.Status;
import java.util.Locale;
import java.util.Map;

/**
 * One run of a batch and one question, whether or not there is a verdict.
 *
 * @param question null if the batch was asked no suite
 * @param status a verdict's, or "rejected" or "unchecked"
 * @param value a peak's, or null
 * @param doubted whether {@code --strict} fails on it
 * @param detail why there is no verdict, or null
 */
record VerdictRow(
    String run,
    Map<String, String> tags,
    VerdictPage.Heading question,
    String status,
    Standing outcome,
    Long value,
    boolean doubted,
    String detail) {

  enum Standing {
    PASSED,
    FAILED,
    UNDECIDED;

    String word() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  static VerdictRow of(VerdictPage.RunVerdicts run, VerdictPage.Heading question, int at) {
    if (run.statuses() == null) {
      String why = run.expired() ? "expired, and never asked" : "not asked";
      return new VerdictRow(
          run.run(), run.tags(), question, "unchecked", Standing.UNDECIDED, null, false, why);
    }
    Status status = Status.valueOf(run.statuses().get(at).toUpperCase(Locale.ROOT));
    Expectation expect = Expectation.valueOf(question.expect().toUpperCase(Locale.ROOT));
    Standing ifDecided = expect.isMetBy(status) ? Standing.PASSED : Standing.FAILED;
    return new VerdictRow(
        run.run(),
        run.tags(),
        question,
        run.statuses().get(at),
        status.isDecided() ? ifDecided : Standing.UNDECIDED,
        run.peaks().get(at),
        run.doubted().contains(at),
        null);
  }

  boolean isRejected() {
    return "rejected".equals(status);
  }

  static VerdictRow rejected(String run, VerdictPage.Heading question, String why) {
    return new VerdictRow(
        run, Map.of(), question, "rejected", Standing.UNDECIDED, null, false, why);
  }
}
