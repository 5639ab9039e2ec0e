package io.cutcheck.cli.submit;

import io.cutcheck.cli.ExitCode;
import io.cutcheck.cli.TextFormat;
import io.cutcheck.cluster.night.NightRecord;
import io.cutcheck.cluster.night.NightScore;
import io.cutcheck.cluster.night.RunScore;
import java.io.PrintWriter;
import java.util.Locale;

/** Summarises the record of {@code cutcheck load-test}, as text and as an exit code. */
final class LoadTestSummary {
  private LoadTestSummary() {}

  static void print(NightRecord record, PrintWriter out) {
    NightScore score = record.score();
    out.printf(
        Locale.ROOT,
        """
        %s: %d of %d runs decided (%,d events) in %.1f s on %d cores
        runs decided per hour per core: %.0f
        wait from upload to last verdict: median %.2f s, slowest 1%% %.2f s, longest %.2f s
        wrong verdicts: %d
        incomplete verdicts: %d
        runs without a final report: %d
        """,
        record.batch(),
        score.decided(),
        record.planned(),
        score.events(),
        score.seconds(),
        score.cores(),
        score.decidedAnHourACore(),
        score.medianWaitSeconds(),
        score.slowestPercentWaitSeconds(),
        score.longestWaitSeconds(),
        score.wrong(),
        score.incomplete(),
        score.failed() + record.missing());
    if (record.planned() < record.nightRuns()) {
      out.println(
          "this is one share, counted against all the cores; --merge gives the night's figures");
    }
    if (score.storedBefore() > 0) {
      out.printf(
          "the cluster had %d runs already; unless those were retries, take a new --seed%n",
          score.storedBefore());
    }
  }

  static void printTrouble(RunScore run, PrintWriter err) {
    run.wrong()
        .forEach(verdict -> err.println(run.run() + ": WRONG: " + TextFormat.printable(verdict)));
    run.incomplete().forEach(query -> err.println(run.run() + ": incomplete: " + query));
    if (run.failure() != null) {
      err.println(run.run() + ": failed: " + TextFormat.printable(run.failure()));
    }
  }

  static ExitCode exitCode(NightRecord record) {
    NightScore score = record.score();
    return (score.failed() + record.missing() > 0 ? ExitCode.FAILED : ExitCode.OK)
        .and(score.wrong() > 0 ? ExitCode.UNEXPECTED : ExitCode.OK)
        .and(score.incomplete() > 0 ? ExitCode.INCOMPLETE : ExitCode.OK);
  }
}
