package io.cutcheck.cli;

import io.cutcheck.importer.ImportException;
import io.cutcheck.importer.ImportResult;
import io.cutcheck.importer.InitialValue;
import io.cutcheck.importer.LosslessText;
import io.cutcheck.importer.ShiVizImporter;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
    name = "import",
    description = "Turn another tool's logs into a run.",
    subcommands = {ImportCommand.ImportShiVizCommand.class, ImportOtlpCommand.class})
final class ImportCommand {
  abstract static class ImportSubcommand implements Callable<Integer> {
    @Spec private CommandSpec spec;

    @Option(
        names = "--out",
        required = true,
        paramLabel = "DIR",
        description = "A new folder. Several executions get a folder each inside it.")
    private Path out;

    @Option(
        names = "--init",
        paramLabel = "[PROCESS:]NAME=VALUE",
        description =
            "A variable's value before the first event, on every process or on one. Repeatable.")
    private List<String> init = List.of();

    abstract ImportResult read(List<InitialValue> initialValues)
        throws ImportException, IOException;

    @Override
    public Integer call() throws IOException {
      OutputFolder.requireEmpty(out);
      ImportResult imported;
      try {
        List<InitialValue> initialValues = new ArrayList<>();
        for (String text : init) {
          initialValues.add(InitialValue.parse(text));
        }
        imported = read(initialValues);
      } catch (ImportException e) {
        throw new UsageError(TextFormat.printable(e.getMessage()));
      }
      imported.notes().forEach(note -> err().println("note: " + TextFormat.printable(note)));
      imported.warnings().forEach(text -> err().println("warning: " + TextFormat.printable(text)));
      for (ImportResult.ImportedRun run : imported.runs()) {
        Path folder = imported.runs().size() == 1 ? out : out.resolve(run.name());
        run.writeTo(folder);
        spec.commandLine()
            .getOut()
            .printf("%s: %d processes, %d events%n", folder, run.logs().size(), run.events());
      }
      return ExitCode.OK.number();
    }

    Path out() {
      return out;
    }

    PrintWriter err() {
      return spec.commandLine().getErr();
    }

    static String text(Path file) throws IOException {
      if (Files.isDirectory(file)) {
        throw new UsageError(file + ": a folder; name a file");
      }
      return LosslessText.of(Files.readAllBytes(file));
    }
  }

  @Command(
      name = "shiviz",
      description = "Import a ShiViz or GoVector log, which has a vector clock on each event.",
      footerHeading = "%nExample:%n",
      footer =
          "  cutcheck import shiviz app.log --out run \\%n    --pattern '(?<event>.*)\\n"
              + "(?<host>\\S*) (?<clock>{.*})'")
  static final class ImportShiVizCommand extends ImportSubcommand {
    @Parameters(paramLabel = "FILE")
    private Path file;

    @Option(
        names = "--pattern",
        paramLabel = "REGEX",
        description =
            "Matches one event, as in JavaScript, with the groups host and clock. Other named"
                + " groups become variables. Default: GoVector's.")
    private String pattern = ShiVizImporter.GOVECTOR_PATTERN;

    @Option(
        names = "--delimiter",
        paramLabel = "REGEX",
        description =
            "Separates executions; its group trace names the next. Default: ${DEFAULT-VALUE}")
    private String delimiter = ShiVizImporter.USUAL_DELIMITER;

    @Override
    ImportResult read(List<InitialValue> initialValues) throws ImportException, IOException {
      return ShiVizImporter.read(file.toString(), text(file), pattern, delimiter, initialValues);
    }
  }
}
