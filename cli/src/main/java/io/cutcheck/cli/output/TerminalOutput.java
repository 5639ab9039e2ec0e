package io.cutcheck.cli.output;

import io.cutcheck.check.Certification;
import io.cutcheck.cli.TextFormat;
import io.cutcheck.query.Rejection;
import io.cutcheck.query.Report;
import io.cutcheck.query.RunResult;
import io.cutcheck.query.Status;
import io.cutcheck.query.Verdict;
import io.cutcheck.trace.RunSource;
import java.io.PrintWriter;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;

/** Results for people: a line a query, the reason under each failure, and the totals. */
final class TerminalOutput implements ResultPrinter.Sink {
  private static final int WIDEST_NAME = 32;

  private final PrintWriter out;
  private final TerminalColors colors;
  private final Map<String, Integer> totals = new LinkedHashMap<>(Map.of("as expected", 0));
  private int runs;

  TerminalOutput(PrintWriter out, TerminalColors colors) {
    this.out = out;
    this.colors = colors;
  }

  @Override
  public void add(RunResult result, Optional<RunSource> logs, RunOrigin origin) {
    runs++;
    String run = colors.strong(TextFormat.printable(result.run())) + ": ";
    switch (result) {
      case Rejection rejection -> {
        count("rejected");
        out.println(run + colors.bad("REJECTED"));
        rejection.problems().forEach(problem -> print(2, problem.toString()));
      }
      case Report report -> {
        out.println(
            run
                + TextFormat.count(report.processes(), "process")
                + ", "
                + TextFormat.count(report.events(), "event"));
        warn(2, report.warnings());
        int width = report.verdicts().stream().mapToInt(v -> v.name().length()).max().orElse(0);
        LogExcerpts excerpts = new LogExcerpts(logs);
        for (Verdict verdict : report.verdicts()) {
          print(verdict, Math.min(width, WIDEST_NAME), excerpts);
        }
      }
    }
    origin.lines().forEach(line -> print(2, line));
    out.println();
  }

  private void print(Verdict verdict, int nameWidth, LogExcerpts excerpts) {
    String mark;
    if (verdict.isUnexpected()) {
      count("failed");
      mark = colors.bad("FAIL");
    } else if (verdict.status().isDecided()) {
      count("as expected");
      mark =
          verdict.warnings().isEmpty() && !Certification.isPartial(verdict)
              ? colors.good("ok  ")
              : colors.doubtful("WARN");
    } else {
      count(
          verdict.status() == Status.FAILED ? "on which cutcheck failed" : verdict.status().word());
      mark = colors.doubtful("????");
    }
    String name = TextFormat.padded(TextFormat.printable(verdict.name()), nameWidth);
    String status = VerdictText.status(verdict);
    String expected = verdict.isUnexpected() ? ", expected " + verdict.expect().word() : "";
    String method = verdict.outcome().method();
    String how = method.isEmpty() ? "" : colors.faint("  (" + method + ")");
    out.println("  " + mark + "  " + name + "  " + status + expected + how);
    VerdictText.of(verdict, excerpts).forEach(line -> print(8, line));
    if (Certification.isPartial(verdict)) {
      count("not confirmed in full");
      out.println(
          " ".repeat(8)
              + colors.doubtful(TextFormat.printable(Certification.in(verdict).orElseThrow())));
    }
    warn(8, verdict.warnings());
  }

  private void warn(int indent, List<String> warnings) {
    for (String warning : warnings) {
      count("warned");
      out.println(
          " ".repeat(indent) + colors.doubtful("warning: ") + TextFormat.printable(warning));
    }
  }

  private void print(int indent, String text) {
    TextFormat.printable(text).lines().forEach(line -> out.println(" ".repeat(indent) + line));
  }

  private void count(String kind) {
    totals.merge(kind, 1, Integer::sum);
  }

  @Override
  public void addStored(RunResult result) {
    runs++;
    count("stored");
    totals.remove("as expected");
    out.println(TextFormat.printable(result.run()) + ": stored");
  }

  @Override
  public void addCoverage(List<Coverage.Count> counts) {
    out.println(colors.strong("Expected to hold sometimes:"));
    int width = counts.stream().mapToInt(count -> count.question().length()).max().orElse(0);
    for (Coverage.Count count : counts) {
      String mark = count.held() > 0 ? colors.good("ok  ") : colors.doubtful("????");
      if (count.isMissed()) {
        count("never reached");
        mark = colors.bad("FAIL");
      }
      String name = TextFormat.printable(count.question());
      out.println(
          "  %s  %s  %s"
              .formatted(
                  mark, TextFormat.padded(name, Math.min(width, WIDEST_NAME)), count.inWords()));
    }
    out.println();
  }

  @Override
  public void addFailure(String run, Throwable failure) {
    runs++;
    count("not checked");
  }

  @Override
  public void finish() {
    out.println(colors.strong(summary()));
  }

  String summary() {
    String counts =
        totals.entrySet().stream()
            .map(
                total ->
                    total.getKey().equals("warned")
                        ? TextFormat.count(total.getValue(), "warning")
                        : TextFormat.number(total.getValue()) + " " + total.getKey())
            .collect(Collectors.joining(", "));
    return TextFormat.count(runs, "run") + ": " + counts;
  }
}
