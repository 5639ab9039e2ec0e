package io.cutcheck.cli.output;

import io.cutcheck.check.Batch;
import io.cutcheck.cli.ExitCode;
import io.cutcheck.cli.FailureReporter;
import io.cutcheck.cli.TextFormat;
import io.cutcheck.cluster.client.ClusterException;
import io.cutcheck.query.CommandTemplate;
import io.cutcheck.query.Report;
import io.cutcheck.query.RunResult;
import io.cutcheck.query.Suite;
import io.cutcheck.trace.RunSource;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Passes each run's result to every output as it comes, and works out the exit code. */
public final class ResultPrinter implements Batch.Listener {
  /** One form of output. */
  interface Sink {
    /** {@code logs} are the run's, where they are at hand. */
    void add(RunResult result, Optional<RunSource> logs, RunOrigin origin) throws IOException;

    /** A run that a cluster has stored, with its verdicts so far. Nobody waits for the rest. */
    default void addStored(RunResult result) throws IOException {}

    /** The tool failed on a run, which so has no result. */
    default void addFailure(String run, Throwable failure) throws IOException {}

    /**
     * Comes after the last run, if there were several and the suite expects something sometimes.
     */
    default void addCoverage(List<Coverage.Count> counts) throws IOException {}

    default void finish() throws IOException {}

    /** What the gate has said of the runs' whole batch. */
    default void addGate(GateAnswer gate) {}

    /** Whether it shows runs under names that tell them apart, and not always their own. */
    default boolean isForPeople() {
      return true;
    }

    /** Comes last, with the command's exit code. */
    default void end(ExitCode code) throws IOException {}
  }

  /** Has the last word on the exit code, once the results are printed. */
  public interface Judge {
    /** Returns what the gate has said, if it was asked. */
    Optional<GateAnswer> judge(ExitTally exit) throws IOException, InterruptedException;
  }

  private final List<Sink> sinks;
  private final boolean strict;
  private final PrintWriter out;
  private final PrintWriter err;
  private final ProgressLine progress;
  private final RunLabels labels;
  private final Coverage coverage;
  private final ExitTally exit = new ExitTally();
  private final Optional<CommandTemplate> reproduce;
  private TagSource tags = (_, _) -> Map.of();
  private boolean judgesCoverage;

  ResultPrinter(
      List<Sink> sinks,
      boolean strict,
      PrintWriter out,
      PrintWriter err,
      Suite suite,
      RunLabels labels) {
    int runs = labels.size();
    this.labels = labels;
    this.sinks = sinks;
    this.strict = strict;
    this.reproduce = suite.reproduce();
    this.out = out;
    this.err = err;
    this.progress = new ProgressLine(err, runs, "run");
    this.coverage = new Coverage(suite, runs);
    this.judgesCoverage = runs > 1;
  }

  /** Has each run that does not pass shown with its tags. Finding them is a further read. */
  public synchronized void showTags(TagSource source) {
    tags = source;
  }

  /**
   * Says that the runs stand for a batch, which must reach what is expected sometimes even if it
   * has a single run.
   *
   * @param whole whether they are all its runs. If not, only the cluster knows what it has reached
   */
  public synchronized void judgeAsBatch(boolean whole) {
    judgesCoverage = whole;
  }

  @Override
  public void working(String activity) {
    progress.working(activity);
  }

  @Override
  public void done(RunSource run, RunResult result) throws IOException {
    add(result, Optional.of(run));
  }

  @Override
  public void failed(RunSource run, Throwable failure) throws IOException {
    addFailure(run.name(), failure);
  }

  public synchronized void add(RunResult result, Optional<RunSource> logs) throws IOException {
    exit.add(result, strict);
    if (result instanceof Report report) {
      coverage.add(report);
    }
    RunOrigin origin =
        ExitCode.gravest(ExitCode.allOf(result, strict)) == ExitCode.OK
            ? RunOrigin.NONE
            : new RunOrigin(tags.tagsOf(result.run(), logs), reproduce);
    progress.hide();
    RunResult labelled = labels.next(result);
    for (Sink sink : sinks) {
      sink.add(sink.isForPeople() ? labelled : result, logs, origin);
    }
    progress.advance();
  }

  /** Notes a run whose verdicts are not waited for, and so bear on no exit code. */
  public synchronized void addStored(RunResult result) throws IOException {
    judgesCoverage = false;
    exit.add(ExitCode.OK);
    progress.hide();
    RunResult labelled = labels.next(result);
    for (Sink sink : sinks) {
      sink.addStored(sink.isForPeople() ? labelled : result);
    }
    progress.advance();
  }

  public synchronized void addFailure(String run, Throwable failure) throws IOException {
    progress.hide();
    String label = labels.next(run);
    exit.add(FailureReporter.describe(label, failure, err));
    for (Sink sink : sinks) {
      sink.addFailure(label, failure);
    }
    progress.advance();
  }

  /** Ends every output, and returns the exit code. */
  public synchronized int finish(Judge judge) throws IOException, InterruptedException {
    progress.hide();
    List<Coverage.Count> counts = judgesCoverage ? coverage.counts() : List.of();
    for (Sink sink : sinks) {
      if (!counts.isEmpty()) {
        sink.addCoverage(counts);
      }
      sink.finish();
    }
    if (counts.stream().anyMatch(Coverage.Count::isMissed)) {
      exit.add(ExitCode.UNEXPECTED);
    }
    ExitCode code = ExitCode.FAILED;
    try {
      judge.judge(exit).ifPresent(gate -> sinks.forEach(sink -> sink.addGate(gate)));
      if (labels.size() > 1) {
        exit.withUnknownStrings().forEach(this::sayWhyItCounts);
      }
      code = out.checkError() ? ExitCode.FAILED : exit.code();
    } catch (ClusterException e) {
      code = e.isRefusal() && !out.checkError() ? ExitCode.INVALID : ExitCode.FAILED;
      throw e;
    } finally {
      for (Sink sink : sinks) {
        sink.end(code);
      }
    }
    return code.number();
  }

  private void sayWhyItCounts(String question) {
    err.println(
        TextFormat.printable(
            "cutcheck: --strict counts the warning of %s, since every run has it"
                .formatted(question)));
  }
}
