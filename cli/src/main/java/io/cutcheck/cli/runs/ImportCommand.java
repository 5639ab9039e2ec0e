package io.cutcheck.cli.runs;

import io.cutcheck.cli.ExitCode;
import io.cutcheck.cli.TextFormat;
import io.cutcheck.cli.UsageError;
import io.cutcheck.cli.options.OutputFolder;
import io.cutcheck.importer.DoubtKind;
import io.cutcheck.importer.ImportException;
import io.cutcheck.importer.ImportOptions;
import io.cutcheck.importer.ImportResult;
import io.cutcheck.importer.InitialValue;
import io.cutcheck.importer.ShiVizImporter;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
    name = "import",
    description = "Turn another tool's logs into a run.",
    subcommands = {
      ImportCommand.ImportShiVizCommand.class,
      ImportOtlpCommand.class,
      ImportJepsenCommand.class
    })
public final class ImportCommand {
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

    @Mixin private AcceptOption accept;

    abstract ImportResult read(ImportOptions options) throws ImportException, IOException;

    @Override
    public Integer call() throws IOException {
      OutputFolder.requireEmpty(out);
      Set<DoubtKind> accepted = accept.kinds();
      ImportResult imported;
      try {
        List<InitialValue> initialValues = new ArrayList<>();
        for (String text : init) {
          initialValues.add(InitialValue.parse(text));
        }
        imported = read(new ImportOptions(initialValues, accepted));
      } catch (ImportException e) {
        throw new UsageError(TextFormat.printable(e.getMessage()));
      }
      AcceptOption.tell(imported.notes(), imported.warnings(), err());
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
  }

  @Command(
      name = "shiviz",
      description = "Import a ShiViz or GoVector log, which has a vector clock on each event.",
      footerHeading = "%nExample:%n",
      footer =
          "  cutcheck import shiviz app.log --out run \\%n    --pattern '(?<event>.*)\\n"
              + "(?<host>\\S*) (?<clock>{.*})'")
  static final class ImportShiVizCommand extends ImportSubcommand {
    @Parameters(
        paramLabel = "FILE",
        arity = "1..*",
        description = "A log, or one for each process; plain, gzip or zstd; or a folder of them.")
    private List<Path> inputs;

    @Option(
        names = "--pattern",
        paramLabel = "REGEX",
        description =
            "Matches one event, as in JavaScript, with the groups host and clock. Other named"
                + " groups become variables. Default: the file's first line, or else GoVector's or"
                + " ShiViz's, whichever fits.")
    private Optional<String> pattern = Optional.empty();

    @Option(
        names = "--delimiter",
        paramLabel = "REGEX",
        description =
            "Separates executions; its group trace names the next. Default: the file's second line,"
                + " or else === NAME ===.")
    private Optional<String> delimiter = Optional.empty();

    @Override
    ImportResult read(ImportOptions options) throws ImportException, IOException {
      ShiVizImporter importer = new ShiVizImporter(pattern, delimiter);
      for (Path file : ImportInputs.files(inputs, out(), importer::recordLoss)) {
        importer.add(file.toString(), Files.readAllBytes(file));
      }
      return importer.finish(options);
    }
  }
}
