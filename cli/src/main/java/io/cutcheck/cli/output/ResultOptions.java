package io.cutcheck.cli.output;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.cutcheck.cli.UsageError;
import io.cutcheck.query.Suite;
import io.cutcheck.view.SavedPage;
import java.io.IOException;
import java.io.InputStream;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import picocli.CommandLine.Option;

/** The options of every command that prints verdicts. */
public final class ResultOptions {
  private static final Pattern RESULT =
      Pattern.compile("<(\\?xml|testsuite|!doctype|!DOCTYPE|html)");

  /** What a command's runs are. */
  public enum Scope {
    BY_THEMSELVES,
    IN_A_BATCH,
    IN_A_GATED_BATCH
  }

  @Option(names = "--json", description = "Print one JSON report a line.")
  private boolean json;

  // Gains a failure for a pass that may be empty, such as that of a wrong glob (not measured). Off
  // because a warning can be a false alarm on a healthy run. Turn it on in CI, once the suite has
  // no warnings. See journal/query-front-end.md and journal/suites-as-code.md.
  @Option(
      names = "--strict",
      description = "Exit 2 on any warning, or verdict that is confirmed only in part.")
  private boolean strict;

  @Option(
      names = "--junit",
      paramLabel = "FILE",
      description = "Also write the verdicts as JUnit XML, for CI.")
  private Path junit;

  @Option(
      names = "--html",
      paramLabel = "FILE",
      description = "Also write one self-contained page, with diagrams, to attach to a ticket.")
  private Path html;

  public boolean json() {
    return json;
  }

  public boolean writesFiles() {
    return junit != null || html != null;
  }

  public boolean writesPage() {
    return html != null;
  }

  public boolean strict() {
    return strict;
  }

  /**
   * Comes before anything that can fail, the reading of the command line too, so that no earlier
   * pass outlives that failure.
   */
  public static void voidOldFiles(String... words) throws IOException {
    if (words.length == 0
        || !Set.of("check", "submit").contains(words[0])
        || Stream.of(words).anyMatch(Set.of("-h", "--help")::contains)) {
      return;
    }
    List<Path> inputs = new ArrayList<>();
    for (Path junit : files("--junit", words)) {
      if (isInput(junit)) {
        inputs.add(junit);
      } else if (Files.isRegularFile(junit) || Files.notExists(junit)) {
        JUnitXmlOutput.writeUnchecked(junit);
      }
    }
    for (Path html : files("--html", words)) {
      if (isInput(html)) {
        inputs.add(html);
      } else if (Files.isRegularFile(html)) {
        Files.writeString(html, "");
      }
    }
    if (!inputs.isEmpty()) {
      throw new UsageError(
          inputs.getFirst() + ": would be overwritten; give --junit or --html a file of its own");
    }
  }

  /**
   * Only an earlier result is replaced, and the launcher agrees. {@code --html night/*} would else
   * destroy the first run, and pass without it.
   */
  private static boolean isInput(Path file) throws IOException {
    if (!Files.isRegularFile(file) || Files.size(file) == 0) {
      return false;
    }
    try (InputStream content = Files.newInputStream(file)) {
      return !RESULT.matcher(new String(content.readNBytes(64), ISO_8859_1)).lookingAt();
    }
  }

  /** Without a name that the locale has garbled, which is some other file's. */
  private static List<Path> files(String option, String... words) {
    List<String> names = new ArrayList<>();
    for (int at = 1; at < words.length && !words[at].equals("--"); at++) {
      if (words[at].startsWith(option + "=")) {
        names.add(words[at].substring(option.length() + 1));
      } else if (words[at - 1].equals(option) && !words[at].startsWith("-")) {
        names.add(words[at]);
      }
    }
    return names.stream().filter(name -> !name.contains("\uFFFD")).map(Path::of).toList();
  }

  /** Starts printing the results of these runs, which come in their order. */
  public ResultPrinter open(
      PrintWriter out,
      PrintWriter err,
      RunLabels runs,
      Suite suite,
      Supplier<SavedPage> page,
      Scope scope)
      throws IOException {
    List<ResultPrinter.Sink> sinks = new ArrayList<>();
    if (json) {
      sinks.add(new JsonLinesOutput(out, err));
    } else if (scope == Scope.IN_A_GATED_BATCH) {
      sinks.add(new GateOutput(out, TerminalColors.ofStandardOutput()));
    } else {
      sinks.add(new TerminalOutput(out, TerminalColors.ofStandardOutput()));
    }
    if (html != null) {
      sinks.add(HtmlOutput.create(html, page.get()));
    }
    // Last, so that it never says that all passed if another output then fails.
    if (junit != null) {
      var file = new JUnitXmlOutput(junit, strict, (long) runs.size() * suite.questions().size());
      sinks.add(runs.size() > 1 || scope != Scope.BY_THEMSELVES ? file.ofSeveralRuns() : file);
    }
    return new ResultPrinter(sinks, strict, out, err, suite, runs);
  }
}
