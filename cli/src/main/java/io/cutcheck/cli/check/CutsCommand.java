package io.cutcheck.cli.check;

import io.cutcheck.cli.ExitCode;
import io.cutcheck.cli.UsageError;
import io.cutcheck.cli.options.IgnoreOption;
import io.cutcheck.cli.options.LimitOptions;
import io.cutcheck.cli.options.SkewOption;
import io.cutcheck.cli.options.StepCountConverter;
import io.cutcheck.detect.search.CutCount;
import io.cutcheck.detect.search.Workers;
import io.cutcheck.query.ClockSkew;
import io.cutcheck.query.fit.Fitter;
import io.cutcheck.trace.RejectedRun;
import io.cutcheck.trace.Trace;
import io.cutcheck.trace.Traces;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Locale;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
    name = "cuts",
    description = "Count a run's consistent cuts, the empty one included.",
    footer = "%nExample:%n  cutcheck cuts logs/ --budget 1000000000")
public final class CutsCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;

  @Parameters(paramLabel = "RUN", description = "A folder of logs, or a tar of one.")
  private Path run;

  @Option(
      names = "--budget",
      converter = StepCountConverter.class,
      paramLabel = "STEPS",
      description = "Give up, with exit code 3, after so many steps. The default is no limit.")
  private long budget = Long.MAX_VALUE;

  @Option(names = "--threads", paramLabel = "N", description = "The default is one a core.")
  private int threads = Runtime.getRuntime().availableProcessors();

  @Mixin private SkewOption skewOption;

  @Mixin private IgnoreOption ignore;

  @Mixin private LimitOptions limits;

  @Override
  public Integer call() throws IOException, RejectedRun {
    if (threads < 1 || threads > 1024) {
      throw new UsageError("cutcheck: --threads must be from 1 to 1024");
    }
    ClockSkew given = skewOption.skew().orElse(ClockSkew.UNSTATED);
    Trace trace = Traces.read(ignore.run(run), limits.limits(), threads);
    ClockSkew skew = given.in(trace);
    if (new Fitter(trace).skewFault(skew).orElse(null) instanceof String fault) {
      throw new UsageError("cutcheck: " + fault);
    }
    CutCount cuts = CutCount.count(trace, skew, budget, Workers.threads(threads));
    if (cuts.equals(CutCount.TOO_MANY_EDGES)) {
      spec.commandLine()
          .getErr()
          .println(
              "cutcheck: too many events lie within this skew of each other to count the cuts; no"
                  + " budget helps, but a smaller --skew may");
      return ExitCode.INCOMPLETE.number();
    }
    if (!cuts.complete()) {
      spec.commandLine()
          .getErr()
          .printf(
              Locale.ROOT,
              "cutcheck: the budget ran out after %,d cuts; try a larger --budget, or none%n",
              cuts.count());
      return ExitCode.INCOMPLETE.number();
    }
    spec.commandLine().getOut().println(cuts.count());
    return ExitCode.OK.number();
  }
}
