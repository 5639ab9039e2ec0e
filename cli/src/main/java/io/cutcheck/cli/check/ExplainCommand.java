package io.cutcheck.cli.check;

import io.cutcheck.check.Checker;
import io.cutcheck.cli.ExitCode;
import io.cutcheck.cli.TextFormat;
import io.cutcheck.cli.options.IgnoreOption;
import io.cutcheck.cli.options.LimitOptions;
import io.cutcheck.cli.options.SuiteOptions;
import io.cutcheck.query.Outcome;
import io.cutcheck.query.QueryError;
import io.cutcheck.query.Question;
import io.cutcheck.query.Suite;
import io.cutcheck.query.meter.SafePoint;
import io.cutcheck.trace.RejectedRun;
import io.cutcheck.trace.Trace;
import io.cutcheck.trace.Traces;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import java.util.concurrent.CancellationException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
    name = "explain",
    description = "Show how each query would be decided, and what forces a search.",
    customSynopsis = "cutcheck explain RUN (--suite FILE | --query TEXT) [OPTIONS]",
    sortOptions = false,
    footerHeading = "%nExample:%n",
    footer = "  cutcheck explain logs/ --query 'possibly sum(p.queue for p in procs) == 40'")
public final class ExplainCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;

  @Parameters(paramLabel = "RUN", description = "The run; a plan depends on its values.")
  private Path run;

  @Mixin private SuiteOptions questions;
  @Mixin private IgnoreOption ignore;

  @Mixin private LimitOptions limits;

  @Override
  public Integer call() throws IOException, RejectedRun {
    Suite suite = questions.suite();
    Trace trace = Traces.read(ignore.run(run), limits.limits());
    Checker checker = new Checker(trace);
    PrintWriter out = spec.commandLine().getOut();
    ExitCode exit = ExitCode.OK;
    for (Question question : suite.questions()) {
      String query = question.query().written();
      out.println(TextFormat.printable(question.name() + ": " + query.strip()));
      StringBuilder text = new StringBuilder();
      try {
        Checker.Explanation explanation = checker.explain(question, SafePoint.ON_INTERRUPT);
        text.append(String.join("\n", explanation.plan()));
        explanation.warnings().forEach(warning -> text.append("\nwarning: ").append(warning));
      } catch (QueryError e) {
        text.append("invalid: ")
            .append(e.getMessage())
            .append('\n')
            .append(e.span().underline(query));
        exit = exit.and(ExitCode.INVALID);
      } catch (CancellationException e) {
        throw e;
      } catch (RuntimeException | Error e) {
        checker = new Checker(trace);
        text.append("failed: ").append(Outcome.Failed.of(e).message());
        exit = ExitCode.FAILED;
      }
      TextFormat.printable(text.toString()).lines().forEach(line -> out.println("  " + line));
    }
    return exit.number();
  }
}
